# A deep value could not be read over HTTP

**How it showed.** `audit local` counted a job as lost. Its value was nested 390 deep, and every peer answered 500 for it, with a `StackOverflowError`. The value was safe on the keepers' disks. No release had this.

**Cause.** [Peers had begun to inline as usual](../what-real-still-loses.md), which made the frames of the recursive reader larger. Once it was compiled, 390 levels no longer fitted in a stack of 512 KiB.

**Fix.** Stacks have 2 MiB. At first the inlining was taken back too, but the test passes with it on the larger stack.

**Test.** `test_the_deepest_value_is_read_once_the_peer_has_compiled_its_reader`. Before the fix, 149 of 150 reads of such a value failed, and after it none.
