# A cancelled job's finished work vanished when more machines came online

**Who found it.** A model tester, on real processes.

**How it showed.** A job of 240 parts was cancelled at 70%, and `result --partial` gave 140 parts. Eight more machines were switched on. Every peer then gave 0 parts, and `--resume` ran the whole job again, although all the peers with its ledgers still ran. The resumed job's value was right.

**Cause.** Readers ask only today's homes. Only a live holder writes its ledger to a new home (`LedgerWriter.update`), and a cancelled job has none. Steady peers rank before casual ones, so a few newcomers can take every place.

**Fix.** A home looks at up to 256 of its ledgers every ten seconds (`LedgerMover`). If one has not been written for 30 s, and readers would no longer ask this peer, it goes to the two closest homes, at 10 KB a second.
They keep it under a name made from its content, which also stands for its writer, and within the sender's allowance. Any member could deposit the same. It keeps its date, so no move outlasts the retention.

At first a root's fifth and sixth homes took themselves for displaced, and all that a peer had moved bore its name as the writer. A resumed job then redid two old tasks on 2 seeds of 12.
So a deposit says whether its task is a root.

**Still open.** Checkpoints do not move, so a cancelled chain with a large state can still lose it to newcomers.

**The first attempt.** A displaced home passed each ledger that nobody had written for ten seconds to the two closest homes. These stored it under a name made from its content, so that it could not replace a holder's own.
It was not kept. Its test did not force the bug, since three of four cases passed without it. It also changed the order of events so that a case of `LostStatesTest` ran 76 s again, where 70 are allowed, through [another weakness](../checkpoints.md#what-went-wrong-on-the-way).

Having readers ask more peers after a miss was dropped on paper. Misses are common, and no number of peers is enough once a whole tier has come before the old homes.

**Test.** `MovedHomesTest.andAlsoBeforeTheyJoined` fails without the fix. Sixteen steady peers join eight casual ones between a cancel and a resumption, and all 240 steps ran again. If they join before the job, 89 do.
