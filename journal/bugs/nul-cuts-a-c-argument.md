# A NUL cut an argument of a C job

**How it showed.** Python's `"a\0b"` reached a C job as `"a"`, with no error.

**Found by** a model testing the clients.

**Cause.** A C string ends there, and nothing refused the argument.

**Fix.** The root task fails before `quarry_main` runs. Rust's arguments keep their NULs.

**Test.** `JobsTest.anArgumentIsNotCutAtANul`.
