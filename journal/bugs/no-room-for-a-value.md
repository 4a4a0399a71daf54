# A job waited for ever for room for its value

**How it showed.** If no quorum had room for a job's value, the job stayed `running`, and kept its seats and inputs.

**Found by** a model listing the ways in which a job can fail to end.

**Cause.** Keepers vote only for a value that they store, and had no other end to vote for.

**Fix.** A new motion fails the job as "no room". A keeper votes for it once it has itself seen, for 50 minutes, a quorum that lacks only room. More than b keepers must say that they lack it, so liars alone cannot fail a job.
If keepers that are away could make up the quorum, it waits a whole retention: a model testing the first version failed a sound job by stopping two peers for an hour.
The job keeps its code and inputs, and can be resumed. Deciding the value with fewer copies was rejected: two losses could then destroy a final result.

**Test.** `KnownSilencesTest.aJobEndsThoughNoKeeperButOneHasRoomForItsValue` and the three after it.

**Cost.** The value can be read as not final only until then. A keeper that restarts counts anew. Release 0.4.0 cannot read this end, so a job of its runtimes, or with a keeper that runs it, still waits.
