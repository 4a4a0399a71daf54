# A hint of 299 bytes ended a peer

**How it showed.** A holder hinted at a graph in which each of 30 vertices lists the one before it twice. Its lender ran out of heap.

**Found by.** The list of 0.2.0's known bugs. The case at f = 0 was found by reading.

**Cause.** A lender opened and joined an unverified graph. At f = 0 one member can also get such a graph certified, and give it to a lender or put it in a check.

**Fix.** A hinted graph is opened only if it is a tree of at most 1 MiB, and a hinted value is used only up to 64 KiB (`Hints`). The rest wait for their certificates. At f = 0 the joins of certified graphs may copy only a few times what was received (`CopyRoom`). Past that a holder runs the step itself, and a checker gives no vote.

**Test.** `HintsTest`, `DoublingGraphTest`, in which one case tells the first reproduction's lie in the simulator, and the lie `SWOLLEN_REPORTS` in `LiesTest`. On real processes, the first reproduction's hint now ends no peer.

That reproduction is not in the project, since its liar can only lie if a backup happens to take one of its tasks over. It once failed at 00019a0a with no lie told, most likely because none did in its one job: that run did not log take-overs.
A copy that ran twelve such jobs in turn saw a take-over in eight of them, and sent 12 hints. All twelve jobs ended, and every peer lived.

**Cost.** Work on a large value starts one check later. At f = 0, a recovered graph that uses its values more than eight times over, and for over 64 MiB, is computed again.

**What failed.** A limit on all joins was rejected on paper: whether a job reached it would depend on where its steps were cut.
