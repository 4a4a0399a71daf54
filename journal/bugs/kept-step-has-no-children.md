# A chain stood still for 70 s when its root came back

**Who found it.** A model tester, in the simulator, while asking why a test of shutdowns passed on some seeds only.

**How it showed.** Two of ten peers have cores, and run a chain of 120 steps with no fault. On 21 seeds of 48 nothing ran for 70 s, and 4 to 20 s of steps then ran again. The value was right.
At `597da343` no seed of the 48 showed it. It came when keepers began to renew a quiet root seldom (`a5c71db3`, `fb387041`). The root then went to and fro within 3 s, which showed an older fault.

**Cause.** A peer that hands a task over keeps each step that awaits its check, and drops that step's children. If the task came back within those seconds, it was linked to the kept step.
That step counted as open, so nothing placed it, and its join had no tasks left to hear from. Only the next hand-over ended the wait.

**Fix.** Such a step gets its children back when a task here comes to wait for it.

**What failed.** Opening the step anew ended the standstill on all 48 seeds, but withdrew its check, and a shutdown then cost up to 32 s. The wait had also hidden [another weakness](lone-checker-leaves-gaps.md), since the checker caught up meanwhile.

**Test.** `TaskGraphTest.aStepThatWasKeptForItsCheckGoesOnIfItsParentComesBack` fails without the fix.
