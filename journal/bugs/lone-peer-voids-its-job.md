# At f = 0, a short cut had a whole job done again

**How it showed.** Each peer was cut off for some seconds. Afterwards the work from before the cut ran again too.

**Found by** a model testing the core.

**Cause.** A peer that sees no other member needs no witness, as in a grid of one. Its facts are void once another member is back, and they had taken in the witnessed ones.

**Fix.** A peer that has had a witness in a job waits 15 minutes for the next. Waiting while any other member is known was rejected: a job would then hang until a dead machine is revoked.

**Test.** `LonePeerTest`.

**Cost.** Such a job stands still for up to 15 minutes if the others have really gone. After a longer cut the work is still done again.
