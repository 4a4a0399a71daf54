# Clang 19 did not compile `queens.c`

**Found by** the model that made 19 the oldest version.

**Seen.** It said that an initializer is not a constant.

**Cause.** A macro of `quarry.h` named the state within a struct's declaration, where that version takes a compound literal for a global.

**Fix.** The macro uses a statement expression.

**Test.** Run by hand with clang 19.1.7, with two of the generated programs. CI has only clang 22.
