# A needless loop or tree held up the failure to its left

**How it showed.** After one crash at f = 1, an `all` whose left task fails had no end in 170 s and 240 s. With no crash it ends within a minute. 0.4.0 did not end either, in one run.

**Found by** a model testing the core's fixes, on real processes.

**Cause.** A peer runs a job's loops first, and then its deepest tasks. While the left task was lent, its lender began one to the right. The left task came back from the crashed peer, and was never the deepest again. Loans took turns with each other, but the branches of one loan did not.

**Fix.** The rule for loans now works on branches, and loans have none of their own (`placement/TaskOrder`). When a loan's leftmost task has been passed over for 5 s, its highest ancestor with no running step takes the lead, with all that is below it.
That ancestor is the loan itself if other loans had the cores. The order within the branch stays, so a lead that was won there survives the loans' turns.
Inputs of an `any` take no lead from each other, since each may end it. The test's eight cases end in under a minute of simulated time.

**What failed.** In e7540eb7, a task that had been passed over for 10 s went first for 30 s, as a further rule with a timer of its own. Four cases of `OutbreakTest`, `LastTriesTest` and `LonePeerTest` then failed, and it was taken back.

The first form of this fix made every task that took the lead urgent. `HungryRivalsTest` failed, and rightly: urgent steps go before other researchers' shares.
On ten seeds its second job took 198 s on average, against 164 before. Only a task that has the lead and is still passed over is urgent now, and that job takes 157 s.

`LonePeerTest` failed again with this fix, as it did on half of all seeds without it. That was [another bug](lone-peer-voids-its-job.md), and is mended.

**Not built.** Running each loan strictly from left to right would need no timer. But a loop on the right cannot be lent, and would then wait on a peer of several cores until the whole tree on its left had ended.

**Test.** `NeedlessLoopsTest.alsoAfterACrash`.
