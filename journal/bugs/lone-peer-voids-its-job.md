# At f = 0, a short cut had a whole job done again

**How it showed.** Each peer was cut off for some seconds. Afterwards the work from before the cut ran again too.

**Found by** a model testing the core.

**Cause.** A peer that sees no other member needs no witness, as in a grid of one. Its facts are void once another member is back, and they had taken in the witnessed ones.

**Fix.** A peer that has had a witness in a job waits 15 minutes for the next. Waiting while any other member is known was rejected: a job would then hang until a dead machine is revoked.

**Test.** `LonePeerTest`.

**Cost.** Such a job stands still for up to 15 minutes if the others have really gone. After a longer cut the work is still done again.

**A second bug.** The test's cases with two peers passed by their seeds. A share of 0.35 to 0.49 of the work was redone on some seeds, against the limit of 0.3, and about 0.03 on the others. That was so on 2 of 12 seeds before [the pace](../pace.md) (e7896d24), on 2 of 6 with it, and on 2 of 6 with it capped. In the one run that was traced (seed 5, capped), the root was handed on to the other peer just before the job's end, six minutes after the cut, and finished subtrees then ran again.

The root's new holder had once held a part of it, and an old ledger still said so. When that note was applied late, the peer took itself for an orphan that had more of the task.
It dropped the children that it had just resolved, whose facts had already left its store. A peer is now no orphan of its own (`Recovery.applyLate`).
Of 12 seeds with two peers, 7 redid over a third before, and none over 0.04 after. The test's trigger still comes from its seeds.

A true orphan could do the same. `KeptWorkTest.junkAtEveryHomeAddsNoRework` lost 60 s of finished work on one seed, when a late note named an orphan of a task that was nearly done.
A task with certified parts here is now not left to an orphan. That case failed before and passes now. What the orphan has done beyond them may run twice, and that cost was not measured.
