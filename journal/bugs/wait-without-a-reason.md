# A job's figures stood still with no reason given

**How it showed.** From the list of known bugs: under other seeds, `WaitReasonsTest` saw no reason for up to 7.5 s, against 5.

**Causes.**

- Two keepers follow the work closely, and a gateway shows the second furthest report, since one may boast. When one of the two is down, the
  figures come from a keeper that hears every four seconds, and the reason from one that sees progress.
- Reports were ranked without the time of checks, and the oldest came first among equals.
- A keeper that had just started dated the stillness from its own start.
- At each hand-over the cause fell back to "changing hands" for a moment.

**Fix.** Reports are ranked by all their work, and status says when the figures that it shows may lag. A new keeper takes the holder's date, and a cause lasts through a hand-over.

**Test.** `WaitReasonsTest.noFaultLeavesAWaitUnexplained`, which now plays twelve seeds. Before, it failed in five of the first twenty.

**What failed.** Saying so only when close keepers had not answered cured too few seeds: the ranking was the larger cause.

**A reason with no wait.** That fix said "these figures may lag" of a job that was getting on, in 19 of 60 seeds of `aJobThatGetsOnHasNoReason`, which passed by its one seed until the draws shifted.
The figures that are shown were often 2 s old while a close keeper saw progress. The limit is now 4 s unless no close keeper answers. That leaves 1 of 60, and no wait of over 5 s went unexplained in 60 seeds with faults.
