# A job with long shared tasks began again when its machines go

**Who found it.** A model tester, on real processes.

**How it showed.** Thirty rounds of two shared tasks take 28 s of CPU. The two peers that ran them went at 70%, by a crash or by `leave`, and the others ran the whole job again (4 of 4). Its value was right.
`status` went on from 70%, and stood at 99% for 15 s. `profile` gave 47 to 51 s of work, and little rework.

**Cause.** `Place` ordered a [wary](../work-ahead-of-need.md) step for any task that another peer had had, although no worker died. `Rounds` gives a wary call up, unless it is its pass's first.
The next pass then hands the goal back to the plain recursion, which has none of the passes' results. A build in which `Rounds` ignored the flag did 28 s of work after both kinds of loss.

**Fix.** A loan now says whether an earlier try of its task has given trouble, and only then is its step wary. A call that kills its workers needs the flag, so `Rounds` cannot ignore it.
A lying lender can set it, as it could give a false age before. That costs only time.

**What failed.** Trying a task warily only once others had had it for 90 s failed `LastTriesTest.aStepThatHasKilledAWorkerIsSoonTriedAsAWaryOne`.

**Test.** `InheritedTasksTest` fails without the fix. It shows the wary orders, and not the lost passes, since the simulator's jobs have none. The case was not run again on real processes.
