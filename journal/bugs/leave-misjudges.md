# `quarry leave` went when it should stay, and stayed when it could go

Model testers found these, all but the third on real peers.

| How it showed | Cause | Fix |
|---|---|---|
| A stopped peer's results, perhaps the last copies, were erased without a word | Only a running peer was asked | `leave` counts the records in the database, and refuses if there are any |
| On links of 20 Mbit/s, 3 of 6 were refused although heirs had room | The time allowed came from the bytes that the leaver still kept. These fall to nearly none at the hand-over, when the time used was already more. It also allowed for only the largest job, though all are copied at once | A hand-over counts as progress, and the time covers all that anyone may be copying |
| Three of eight members could leave a running job, which one restart then stranded | A bare quorum was enough, and it counted keepers that had been silent for a while | More than a quorum must answer afresh that they vote and stay |
| Status 2 after erasing a profile that is a mount point | The empty folder cannot be deleted | It may stay, and the command says that it is empty |
| On a full drive, a refusal never came | It was a file with a count in it | Both answers are empty files |

**Tests.** `TroubleTest.theLastHolderOfAResultLeavesOnlyByForce`, and three in `BequestTest`. The test in which three of eight left now expects two, and adds the restart.
The mount point needs root, so it was tried once and has no test.

**Cost.** A stopped peer that keeps anything must be started, or leave with `--force`. With no heirs, one member fewer may leave while a job runs.
