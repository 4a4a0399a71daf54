# A proven shared bug came back after a week, or a lift

**How it showed.** Two machines with one bug certified false parts and were convicted. After `quarry lift`, or on day 8, the job was resumed or its root's holder crashed. It ended as certified, with 8 to 21 wrong elements.

**Found by** a model testing the core, on real processes.

**Cause.** Homes keep false facts for a month, and only hide them while the proof is in force. A specimen with no outbreak lapsed likewise, and at f = 0 so did the bar on a convict's parts.

**Fix.** Every peer stores the specimens that it sees, by scope (`SpecimenArchive`), and keepers renew theirs when a job ends. They count whatever becomes of the proof. Once that has lapsed, a specimen bars and convicts nobody, since the operator may have lifted it as false. At f = 0, a job whose outcome rests on its own pardoned convict is done again.

**Test.** `HiddenOutbreakTest.aJobThatIsResumedAfterALiftTakesNoFalseFact` and `norOneThatNobodyChecked`.

**Cost.** A write on every peer for each conviction, and up to 32 MiB of disk. A lift no longer spares a job its second run.

**Still open.** Jobs of a 0.4.0 runtime, whose old hosts stop screening their facts when the proof lapses. Such a job would never end.
