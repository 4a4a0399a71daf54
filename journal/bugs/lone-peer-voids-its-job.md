# At f = 0, a short cut had a whole job done again

**How it showed.** Each peer was cut off for some seconds. Afterwards the work from before the cut ran again too.

**Found by** a model testing the core.

**Cause.** A peer that sees no other member needs no witness, as in a grid of one. Its facts are void once another member is back, and they had taken in the witnessed ones.

**Fix.** A peer that has had a witness in a job waits 15 minutes for the next. Waiting while any other member is known was rejected: a job would then hang until a dead machine is revoked.

**Test.** `LonePeerTest`.

**Cost.** Such a job stands still for up to 15 minutes if the others have really gone. After a longer cut the work is still done again.

**Still open.** The test's cases with two peers pass by their seeds. A share of 0.35 to 0.49 of the work is redone on some seeds, against the limit of 0.3, and about 0.03 on the others. That was so on 2 of 12 seeds before [the pace](../pace.md) (e7896d24), on 2 of 6 with it, and on 2 of 6 with it capped. In the one run that was traced (seed 5, capped), the root was handed on to the other peer just before the job's end, six minutes after the cut, and finished subtrees then ran again. Why was not found.
