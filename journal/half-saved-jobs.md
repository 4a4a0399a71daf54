# Settling a job that only some keepers got

**The problem.** Three of 30,032 chaos seeds failed. In 306007 and 100901 four first keepers held a job, three had
restarted without it, and one was gone. Starting took five holders and giving up took four refusals, so every retry said
"unknown" and status said "running". In 308417 a job ran, and was then refused with the status of a bad job. The storm test
had met both cases earlier, and had been written to allow them.

**The cause.** A restarted keeper with no record could not tell "I never got it" from "I served, and dropped it". Keepers
dropped a job an hour after it had moved on, so any number of honest ones might have forgotten their votes. Four holders
and four blanks could be three sleepers, a liar, and four who had decided the job with that liar. No threshold on the
holders' word can tell those apart.

## Options

Only the last was built. The others fell to the counter-examples given here.

| Option | Why not |
|---|---|
| The owner signs a release, which is decided like a cancellation | Deciding takes five voters, and the lack of them is the problem. Undecided, it could race with an end made beyond a split. It also turns a job that ran into one that is "refused" or cancelled unasked |
| A retry completes the save if four holders vouch that it is undecided | The sleepers and the liar above vouch for a job that has ended. It also leaves out a job that ran on five disks and lost two |
| The same, with more refusals needed for "busy" (7, so that 3 holders rule it out) | Some split always falls between the thresholds, such as two holders, two refusers and four restarted. And it still needs to know who has forgotten |
| Each keeper stores the newest token of any job that it has dropped | Safe with no clock, but needs a stored secret against made-up tokens, and under churn it leaves an hour for the retry |
| **First keepers keep every record until their token lapses, and never refuse for good** | chosen |

If honest keepers do not forget, then one with no record never had the job, or has an old disk. Catching up already
covers old disks, and the Spin model already lets a keeper answer from a disk that predates its first vote. So the
consensus and the model are unchanged. A late keeper simply starts as a restarted one with no votes.

A refusal that binds for good is a vote outside the consensus, and any such vote can tie. So signed refusals went, with
their table and their quorum rule. "Busy" now comes only before the signature, where it is true whoever says it.

| Against | What happens |
|---|---|
| two old disks, or one and a liar | any five others include an honest keeper that has the lock, or the later record |
| a replay within 30 days | the first keepers have the end, even when newcomers have crowded them out |
| a replay after that | their tokens have lapsed, so each needs five holders, as before |
| two losses | each of the six that remain has five others to catch up from |
| a clock that jumps a month on, and back | that keeper may forget, so it counts as an old disk |

## The price

- A wall clock now has a part in safety, though only as one more way to have an old disk.
- A disk that predates the job now counts towards a first committee's quorum. Two such disks *and* a liar used to stall a
  job, or lose it; now they are outside the bound like any other old disks.
- A job whose keepers fill up after the signature is "unknown" after 8.5 s, with their reason, where it could be "busy" at
  once. `overload` does not reach that: 412 of 1,000 were busy, and the slowest answer took 0.54 s.

## What went wrong first

With no refusals, nothing removed a half-saved job, so a burst could fill the keepers with jobs that kept each other out.
My first probe, 60 jobs at once with room for 10, settled in all of 200 seeds, and I took the fear for idle: keepers get
jobs in nearly the same order. A harsher one, with jobs ending while clients still retried, showed otherwise.

| Jobs at once, with room for 10 | Jitter | Stuck for good, of 40 seeds, at 372ff36 | With seats on trial |
|---|---|---|---|
| 20 | 1 or 300 ms | 0 | 0 |
| 60 | 1 ms | 0 | 0 |
| 60 | 300 ms | 19 | 0 |
| 200 | 1 or 300 ms | 40 | 0; all clear within 19 s |

A seat taken past the limit is now on trial. Its keeper gives no receipt until a quorum holds the job, so it has promised
nothing, and may drop the job after 10 s. Two other cures were not built. Counting offered seats against the limit would
let any lying gateway make a researcher busy. Always admitting the lowest ID would clear one job for each roll call.

## Results

`HalfSavedTest` pins the cases, since any change to the protocol moves the seeds. Seven of its nine tests fail on the old
code, and so does the strict storm test, at seed 3. That test now demands that every signed job is saved by one retry, and
ends. Its seed 733 found an older fault: a keeper that was catching up threw when it knew a lock's motion only from the view
that it was leaving. [The archive of 0.1.0](release-0.1.0-figures.md#random-faults) has the sweeps. Chaos seeds 400000 to 409999 also passed at
af81bf4, which had both that fault and the burst's: chaos alone would have found neither.

Letting first keepers drop records early again makes the crowded-out test end a cancelled job a second time, with a value.
Spin finds no second decision with a liar and two restarts (`RESTARTS=2`, 49,140,437 states); I stopped the search with
three at 9 GB. On eight real peers, with four killed after the signature, `submit --retry` exited with 69. Once three of them
were back, it gave the result in 0.8 s.

## Suspicions that were checked

| Suspicion | Finding |
|---|---|
| Two losses, a liar and a keeper that never got an acknowledged job leave four holders | Not if the machines are just gone: the eighth keeper copies the job. But two *emptied* disks, a restarted keeper that never got it and a liar made four refusals, and the holders dropped an acknowledged job. Fixed by the same change. A restart on top of two losses and a silent liar still waits, as it must: that keeper cannot know that its disk is not old |
| A late retry through a cut-off or lying peer is refused | Real, once the first keepers had dropped the job. Now only after 30 days |
| A name misses a job that was just acknowledged | Real: only the keepers listed it, and nothing waited for them. The gateway now lists it first, while it waits for the last receipts |
| Busy should go by backlog | Left alone. A job's size is unknown until it ends, a forecast would rest on reports that liars can inflate, and shares already keep one researcher's backlog from the others. The count bounds what keepers really spend |
| Progress drops to 0 after kills | Real, in 24 of 30 runs that lost two of 14 peers (175 of 17,980 polls). I first blamed the hand-over alone, in which keepers reported nothing; mending that left 13 runs. The rest were roots that moved to a new holder without being lost. With both mended there were no zeros, and one run dipped below half for a moment |
