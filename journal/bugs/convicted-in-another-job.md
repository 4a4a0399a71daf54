# A false value was delivered while both of its signers were shunned

**Found by** a model tester, on real processes.

**How it showed.** Two machines with one bug certified a false join early in a long job. Both were then convicted in another job. The first job ended with the false value, and every client gave it as certified.

**Cause.** Keepers acted only on specimens of the job itself, and on the top fact's own signers. Clients were not warned of convictions from before the end, on the ground that keepers had judged those.

**Fix.** Each fact lists [who signed together](../who-signed-together.md) below it. Keepers have such steps done again, and a result that still has one is withheld, whenever the proofs came.

**Tests.** `ConvictedElsewhereTest` and `SourcesTest`. `LiesTest.aBlocOfOneMoreWins` relied on this bug at f = 2, where the bloc of three of its six seeds is now convicted and repaired in time. It still asks for four wins, but on twelve seeds.
