# Retiring a protocol could shut out every keeper

**Found by** a model tester who read `release retire`. It was not run on a grid.

**Cause.** The command refused only while over a tenth of all online peers were behind. A dozen always-on machines keep every job, and are under a tenth of a large grid.

**Fix.** The same test is also made of the always-on peers alone.

**Test.** `ReleaseCommandTest.keepersAreNotShutOutThoughTheyAreFew`.
