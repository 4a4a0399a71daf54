# `quarry limits` erased comments and did not know "none"

**How it showed.** It showed 2147483647 where the manual says "none", refused `none`, and rewrote the file without its comments.

**Found by** a review of release 0.2.0.

**Cause.** The file was written anew from its settings.

**Fix.** Only the changed lines are rewritten, with their comments. `none` is read and shown for the traffic.

**Test.** `FoldersTest.limitsKeepTheirCommentsAndTakeNone`.

**Cost.** `limits --json` gives the string `none` there.
