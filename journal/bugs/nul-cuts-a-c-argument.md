# A NUL cut an argument of a C job

**How it showed.** Python's `"a\0b"` reached a C job as `"a"`, with no error.

**Found by** a model testing the clients.

**Cause.** A C string ends there, and nothing refused the argument.

**Fix.** A module's job is refused with such an argument, in Rust too. The first fix failed the root task, so a sweep found the fault only after it had run its other rows.

**Test.** `JobsTest.anArgumentIsNotCutAtANul`.
