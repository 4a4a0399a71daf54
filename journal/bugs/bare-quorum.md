# A committee that was down to its quorum was stranded by its next restart

**How it showed.** On five members, two keepers were lost. However much later one of the other three restarted, the job never ended. The same held for three of eight.
One newcomer did not help. It was on the list of 0.2.0's known bugs, with [two](last-five-keepers.md) [proofs](blackout-with-lost-keepers.md) that no rule is safe.

**Cause.** The proofs hold for one committee. They overlook that the quorum which is left can decide on another before anyone restarts. It could not, since a successor needed receipts from a quorum plus c.

**Fix.** Once the same keepers have been away for 15 s, a successor needs receipts only from all the rest. It seats what heirs there are, and vacates one seat. The quorum stays the same, so a restarted
keeper needs one answer fewer, which the rest can give. The other absent keepers keep their seats and tokens. When they return, their disks still show that they never voted in the new committee.

**Tests.** `LastFiveTest`: `aBareQuorumOutlivesALaterBlackout`, `aKeeperThatWasAwayDuringAHandOverStillCounts` and `aBareQuorumTakesTheOthersBack`. `scripts/model-check` searches a vacant seat among five, and among six with a liar.

**Cost.** The keeper of the vacated seat has no vote until a quorum of the others seats it again. If two of the other four are lost for good before that, the job is stranded. It used to go on then, if nobody had restarted.
A model tester showed that on real peers, and `fiveMembersOutliveTwoLossesWhileTwoSleep` is expected to fail. [No rule gives both, and the bug was worse](wrong-seat-vacated.md#two-losses-while-two-sleep).

**Rejected.** Vacating a seat at the first absence. One sleeping laptop would then cost the job one of the two losses that it must outlive.

**What failed.** Three keepers first vacated a seat too. A model tester showed that one sleeper and one loss then stranded a job for good, which 0.2.0 finished. No rule gives both: if the sleeper A and B
may end the job without C, then C and a restarted B cannot know that they have not, since B's drive may be an old image. So three keepers stay as they were (`aSleeperAndThePromisedLossesStrandNothing`).

**What stays open.** On three keepers, a loss and any later restart. On more, a restart in the 20 s or so before that hand-over, such as a power cut that takes the disks with it. There the proofs hold, as long as one old image of a drive is to be withstood.
`threeMembersOutliveALossAndALaterBlackout`, `fourMembersOutliveTwoLossesInTurnAndALaterBlackout`, `fiveMembersOutliveTwoLossesAndABlackout` and `eightMembersOutliveThreeSilentKeepersAndARestart` are expected to fail.

## Storms on small grids

`SmallStormTest` adds two. In one, up to c machines are emptied or restored again and again, on three to eight members: 600 runs passed. In the other, c machines are lost for good after each pause,
often in a blackout, on four, six, seven and eight members: 1,200 runs passed. Its first form failed in 3 runs of 400, each with a job that was never acknowledged and was retried only after
all the losses. That is not promised, so it now retries in each pause.

Losing c machines amid the other faults, with no pause, still strands jobs in the way above. Of 100 storms each, a job was stranded or stayed unknown in 17 on three members, 41 on four, 2 on five, 5 on six, 3 on seven and none on eight.
