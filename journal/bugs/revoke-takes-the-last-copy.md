# `revoke` took the last copy of a result when nobody had room for it

**How it showed.** Eight members held a result, and the four others had too little room. A loop revoked all eight with no wait and no warning, and the result was lost. Four revocations stranded a running job.

**Found by** an independent tester (a model), on real processes.

**Cause.** A revocation waited only for copies and hand-overs that were under way. "Nobody can take it" looked like "it has moved".

**Fix.** After its wait, `revoke` asks the member's own peers whether they have the last copy of a result, or a seat that a quorum needs. If so it refuses, as `leave` does, unless it is given `--force`.
That holds for a first revocation too, and from any copy of the folder.
It also refuses if a listed machine of the member's cannot be asked, while more members are away than the grid promises to survive.
A machine that ran `leave` says so in its last announcement, and does not count as away.
A holder also objects if a job or result is short of holders already, and without it would not outlast the charter's crashes. Before that, revocations could leave one copy or a bare quorum.

**Tests.** `FoldersTest.theOnlyKeeperOfAJobIsRevokedOnlyByForce`, `CommandOrdersTest.aMemberWhoIsAwayWithTooManyOthersIsRevokedOnlyByForce`, `machinesThatHaveLeftForGoodAreNotAway`, three in `ArrearsTest` and two in `KnownLossesTest`.

**Cost.** A member can claim to be needed, and then takes `--force`. One that is listed and silent delays its revocation by 14 s. In a large grid, where many are always away, a member whose listed machine is off takes `--force`. With one or two members, whoever keeps anything takes `--force`.
On a grid with no spare member, a second revocation under a running job takes `--force`.

**What failed.** Waiting whenever a seat has no heir was not tried: on a grid with no spare member, every second revocation would take ten minutes.
A second model tester lost a result by following the refusal's advice: the retry passed while the newcomer was still copying. A copy now counts as the last until another is confirmed (`ArrearsTest.andWhileALaterCopyIsOnItsWay`).
It also showed that a refusal counted as a revocation, and held the next one up for ten minutes (`RevocationTurnTest.oneThatWasRefusedHoldsUpNoOther`).
A third saw by reading that the daily asking of all holders then made a result seem the last copy for 2 s (`ArrearsTest.butNotWhileItAsksAgainAfterADay`).
