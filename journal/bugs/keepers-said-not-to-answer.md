# `status` said that no keeper answered while most did

**How it showed.** A model tester restored one folder of five and lost another machine in a power cut. With four peers up, `status` said "only 0 of the job's 5 keepers answer".

**Cause.** A gateway counted only keepers that gave a receipt, and one that is catching up gives none.

**Fix.** Such a keeper says so, and whether its folder was restored or emptied. `status` counts it as answering, gives the cause, and shows its progress if nobody else has any.
The JSON has the new `keepers_catching_up`.

Runs on real peers showed two more gaps in that sentence. It did not say why a peer that is up had no vote, if its seat had been vacated. And it advised `submit --resume`, which is refused
as busy until as many members are online as a new job needs. It now says both.

**Tests.** `StatusTest.keepersThatCannotCatchUpAreCountedAndSayWhy` and `aKeeperThatIsUpButHasLostItsSeatIsAccountedFor`.

**Cost.** `keepers_answering` now includes keepers that cannot vote yet.
