# On two members, `leave` was refused beside an idle peer

**How it showed.** With two members whose peers were not dedicated, `quarry leave` always said that too few could take its results. `--force` then lost three of eight.

**Found by** an independent tester (a model), on real processes.

**Cause.** A leaver offered each result to the peers where it belongs, and counted itself among them. It dropped out only by ceasing to be steady. With one copy and no steady peer, nobody was asked.

**Fix.** It offers each result to the peers where it will belong once it has gone.

**Test.** `BequestTest.aLoneHolderPassesAResultOnThoughItIsStillTheClosest`.

**Cost.** None.
