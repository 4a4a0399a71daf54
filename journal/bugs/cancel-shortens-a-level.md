# A cancelled step left a short level behind, and honest peers were convicted

**How it showed.** A wide recursion with a few values of over 64 bytes ran on a grid of eight with no liar. Honest peers were convicted, or the job failed as `unrepeatable`.
Checkers of one run voted for two answers: its values, and that it was given up. No wrong value was seen, but a run could also have solved the tasks of another level.

**Found by** an independent tester (a model), on real processes.

**Cause.** When one run of a [merged recursion](../../docs/protocol/search.md#merged-recursions) is given up, the others are cancelled, and their workers may still be listing the level.
A cancelled meter reads as spent, and a call that is past its last tick returns all the same. The finder took that for its limit on fuel, and stopped at a shallower level, which the worker kept for the job.

**Wrong guesses.** That the cut of a given-up run was lost on its way to a checker, and that a table held values in another encoding.
A test that cancelled one run found nothing, since the cancel must land while the level is listed, between a call's last tick and its return.

**Fix.** The finder looks for a cancel after each call, so a cancelled step keeps no level.

**Test.** `MergingTest.aCancelledStepLeavesNoShortLevelBehind`, in which a task's last instruction cancels its step.

**On real processes.** The job was a weighted count of the 15-puzzle's walks of 16 moves, with four sizes of the large values. Each row used fresh grids of eight peers on one busy machine, and each value was compared with plain Java's.
The faults killed or froze two peers about every 20 s. Submissions that were refused as busy while keepers were dead are not counted.

| | Jobs | Right | `unrepeatable` | Log lines of `lies_proven` | Of `checks_unproven` |
|---|---|---|---|---|---|
| Before, no faults | 6 | 3 | 3 | 32 | 35 |
| After, no faults | 12 | 12 | 0 | 0 | 0 |
| After, with faults | 18 | 18 | 0 | 0 | 0 |

**Cost.** One read of a flag for each call that lists the level.
