# A job with long shared tasks begins again when its machines go (open)

**Who found it.** A model tester, on real processes.

**How it showed.** Thirty rounds of two shared tasks take 28 s of CPU. The two peers that ran them went at 70%, by a crash or by `leave`, and the others ran the whole job again (4 of 4). Its value was right.
`status` went on from 70%, and stood at 99% for 15 s. `profile` gave 47 to 51 s of work, and little rework.

**Cause.** `Place` orders a [wary](../work-ahead-of-need.md) step for any task that another peer has had, although no worker died. `Rounds` gives a wary call up, unless it is its pass's first.
The next pass then hands the goal back to the plain recursion, which has none of the passes' results. A build in which `Rounds` ignored the flag did 28 s of work after both kinds of loss.

**No fix yet.** A step should be wary only after trouble with its task. A call that kills its workers needs the flag, so `Rounds` cannot ignore it.
Trying a task warily only once others had had it for 90 s failed `LastTriesTest.aStepThatHasKilledAWorkerIsSoonTriedAsAWaryOne`. The loan probably has to say whether a worker has died on it.

**Test.** `InheritedTasksTest` is expected to fail. It shows the wary orders, and not the lost passes, since the simulator's jobs have none.
