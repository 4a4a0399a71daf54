# Jobs on small grids lost their spare seat, or never got it

**How it showed.** Six members shut down in order, and two never came back. The job was stranded, although [the spare seat](blackout-with-lost-keepers.md) is there for that.
So was a job that had been saved before the sixth member joined. A model tester found the first, and both were on the list of 0.2.0's known bugs.

**Cause.** The first warning of a shutdown vacated the seat, even if nobody stayed to gain from the lower quorum. And a successor had to have as many seats as its committee.

**Fix.** The seat is vacated only if the lower quorum stays, and no sooner than 1.5 s after a warning. A committee without the seat treats it as vacant, and a hand-over adds it.
That also holds for jobs that earlier releases saved.

**Tests.** `LastFiveTest`: `sixMembersOutliveTwoLossesAfterAnOrderlyShutdown`, `soDoThoseWhoseShutdownsBeginWithinASecond` and `aJobThatWasSavedWithoutASpareSeatGainsIt`.

**Cost.** A keeper with no heir takes 1.5 s longer to shut down on four, six or seven members.

**What stays open.** Peers that shut down one by one do vacate the seat. They must: the five that stay cannot know that they will go too, and have to outlive two crashes. From then on the job has five keepers.

## Two smaller bugs of the seat

Both were leads from reading the code, and both were reproduced.

- **Small disks blocked a large result.** Four of six keepers needed room for it, where three of five had been enough. A keeper without room now gives up the seat, if three others have some. `RoomTest.aSpareSeatAsksForNoMoreRoom`.
- **A vacant seat had a turn at lending the root.** If its peer was up, the keepers behind it waited for it. The root's lenders are now only those with a vote. `LastFiveTest.aVacantSeatHasNoTurnAtLendingTheRoot`.
