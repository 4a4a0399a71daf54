# A NUL cuts an argument of a C job (open)

**How it showed.** Python's `"a\0b"` reached a C job as `"a"`, with no error. It was seen once.

**Found by** a model testing the clients.

**Cause.** A C string ends there, and nothing refuses the argument.

**Fix.** None yet.

**Test.** None yet.
