# A job that ended twice

**The problem.** A job is cancelled while three keepers are off. The retention passes, and the other five drop the record.
The three return, and two of the five restore a backup from before the end. The job ran again and got a value, in every
seed. A reader of the half-saved design found it; no random sweep had, since none runs past a retention with old disks.

**A wrong guess.** We first took it for a limit. The five stale keepers cannot tell their case from a grid that was off for
a month, which must resume, so it seemed that nothing could. But five restarted keepers cannot vote alone: each needs five
*others*. The sixth was a keeper that had decided the job, dropped it on schedule, and joined again as if its disk were
empty. Catching up is safe for two forgetful keepers, and the retention made any number of them. The fault was not in the
five.

A test of that reading showed two more faults. The same happened in any later committee. And there three sleepers alone,
with no backups, had the job reported as running for good.

## Options

| Option | Verdict |
|---|---|
| Keep cancelled jobs' records for ever | Unbounded, and it leaves out a value followed by a cancellation, and hand-overs. Not built |
| First keepers with lapsed tokens never vote | Closes the first committee only, and a grid that was off for a month would lose its jobs. Not built |
| A keeper with no record and no promise never takes its seat | Two emptied disks and a silent liar would then stall a grid that has no spare owner. Not built |
| One stored mark: the newest token of any dropped job | Constant size, but it also bars keepers that merely never got a live job, and it needs a clock. Not built |
| **A tombstone for each dropped record, with its rank** | Exact, with no clock. It bars a peer only from a committee that it knows to have decided |

One row for each tombstone would grow for ever, or need counting and sweeping. They are packed into 4,096 rows of the
newest 256, so they need no memory, no sweep and at most 12 MiB. A keeper at its limit of 100,000 records remembers ten
retentions. The price is one read of the disk when a peer is offered a job that it does not hold.

A tombstone also lets stale keepers go. Its holder says so in place of its stand, and b + 1 such words include an honest one.

## A saved job that was given up

Reading what else makes a keeper forget turned up a loss. A first keeper gave a job up as half saved if no quorum showed
up for a whole retention *since its own start*. After a power cut, four keepers that ran for a month without the other four
dropped an acknowledged job, and the other four then did too.

A keeper now stores that it has seen a quorum, and never gives such a job up. It writes that at its next tick, within half
a second, so that a short job pays no extra sync. That left a loss if the power cut fell in that half second, which is closed below.

`RevivalTest` holds these cases. Four of its first six failed on the code before.

## A second reading

A reader who had written none of this asked what else a keeper forgets, and whether anyone still counts on it. Each case
below could stall a saved job for good. Each needs keepers that are apart for longer than the retention.

| Case | Why it stalled | Fix |
|---|---|---|
| Two keepers miss a hand-over, and later only those who left it answer | A tombstone said that *this* committee had decided. The two dropped the job, and with it their promises to sit in the next | "Superseded" now means ended, or past the next committee too |
| Only the keepers who left have seen the hand-over, and the rest are off | They held no seat, so they dropped the only copy by its age | Such a copy waits until a quorum of its keepers have been alive for an hour |
| Heirs are on while the keepers are off | They dropped their promises by age, and could then join only through a quorum that needed them | The same wait, and a promise stays while a keeper confirms the record |
| The power fails within half a second of the acknowledgement, and no quorum returns in a retention | Nobody had stored that it had seen a quorum, so silence was taken for a half-saved job | A keeper that has given a receipt gives up only on b + c + 1 keepers' word that they lack the job |

The common mistake was ours: we had treated time as evidence. The price of the fixes is a record that can stay for good if
its keepers never return, which the [limits](../docs/protocol/keepers.md#limits) state.

`LongStormTest` is `StormTest` with faults that outlast the retention, replays of old records, and a keeper that says every
job is over.

## A record that never left

The first run of retention on real processes found the opposite fault. A new copy of a record is pinned for up to an hour
and offered to all its holders. Under churn, newcomers so handed an expired record back to peers that had dropped it. Nobody
now takes a copy whose retention is over.
