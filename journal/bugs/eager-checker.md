# A checker that claimed to be free checked a quarter more

**How it showed.** On 600 leaves of 2 s it gave 1.23 times its share of verdicts, which raises a shared bug's odds.

**Found by** a model reviewing changed tests.

**Cause.** An honest checker that had no core after all said so, and lost its draw. The liar never said so.

**Fix.** The draw comes back, once for each check that the peer has made. With no such limit a peer could [pick among batches](../draws.md). The share is now 1.06, about one standard deviation from even.

**Test.** `DrawsTest.norDoesOneThatAlsoTakesEveryBatchItWins`.

**Cost.** None measured.
