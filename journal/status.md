# Status and profiles

## Where an ended job's profile lives

**Problem.** Keepers dropped a job's progress when it ended, and its profile must last as long as its result, through any
change of holders.

| Option | Cost |
|---|---|
| Each keeper stores its own last progress beside the record | new fields in the stored note, in copies, and in both answers. A keeper that learns the outcome from another has only stale figures |
| Sign it as part of the decision | keepers' figures differ, so they would no longer vote for one motion |
| An unsigned field in the motion that ends the job | one field. A motion's hash covers only its meaning, and the record is already stored, copied and served |

Only the last was built. Its price is that one lying keeper or gateway can falsify a profile, as a lying host already
could. It is capped at 4 KiB, and a keeper drops a larger one, so that a host's long report cannot block the end.

## "5 of 8 keepers answer"

A gateway answered as soon as a quorum had, so a healthy job always showed 5 of 8. The command hid that behind other
words, and the page did not. Now the gateway waits for all, or for 400 ms after the quorum. On 9 local peers, 121 polls of
121 counted 8, in a median of 10 ms. Asking keepers for their own roll call would cost no wait, but it is up to 30 s old.

## The time left

Two estimates need no history: the pace so far, and the CPU time left over the tasks now running. These are their least and
greatest ratios to the true time left, polled every 0.4 s, for `Tree` with 20 ms leaves on 9 local peers, on a shared machine and
with the work core of 0.1.0:

| Job | Work done | Pace so far | CPU left / running |
|---|---|---|---|
| binary, 15 s | 1 to 10% | 2.1 to 3.1 | 1.6 to 1.7 |
| | 10 to 50% | 1.5 to 2.1 | 1.0 to 5.2 |
| skewed, 18 s | 1 to 10% | 2.7 to 5.0 | 0.8 to 4.4 |
| | 10 to 50% | 1.3 to 2.5 | 1.0 to 2.2 |
| wide, 16 s | 1 to 10% | 1.8 to 2.9 | 1.4 to 1.5 |
| | 10 to 50% | 1.1 to 1.6 | 0.7 to 1.5 |
| skewed, 108 s | 1 to 10% | 1.2 to 2.2 | 0.7 to 4.3 |
| | 10 to 50% | 1.1 to 1.3 | 0.6 to 4.5 |

The second is closer for a short job's start, but jumps from poll to poll, as a peer that checks is not counted as running. The
pace is steady and improves with a job's length, so it was chosen, and is withheld for the first 5 s. Near the end of the short jobs
both were up to many times too long: reports lag, and the jobs ended before they showed much over 90%.

## Resuming

Keepers dropped a cancelled job's files, which `--resume` needs. Keeping them all would mean that cancelling a large job frees no
room, so they keep up to 16 MiB, and beyond that the user names the files again.

The first try on a stranded job took 52 s to answer. A client gave each gateway 15 s to fetch a chunk, and a stranded job is just
where many gateways are silent. That patience now follows the size of the job's data, and a resume with 6 of 14 peers paused took 3.4 s.

A resumed job inherits its ancestor's name. A retried HTTP request that resumed by name would then have found the new job, so a retry
uses the ID from the first try.

## A cause for every wait

A holder with ready tasks and nothing running said "other jobs have the cores". Usually the cores had the same job's checks, or its other
loans. Long tasks, long checks, fetches of code and readings of homes had no reason at all, and "last progress" stood still while
leaves ended, because a holder left finished loans out of it.

| Option | Result |
|---|---|
| More conditions in the one reason that holders pass up | not built: any one waiting holder would put "waiting" on a job that is getting on |
| Two fields: a fault, which is always told, and a stall, which a keeper tells only when the job's totals have stood for 3 s | chosen |

The stall is a switch over the states of a task, so a new state cannot lack words, and the keeper has a last resort. It times the stillness
itself, since a hand-over restarts a holder's clock. `WaitReasonsTest` asks for the status twice a second. We expected the last resort to show
only with liars, but healthy jobs of 20 s tasks reach it for a poll at each hand-over.

Most keepers hear of a job only every 4 s, and the gateway passed on whichever was furthest. They first gave healthy jobs false reasons. With a
longer threshold they left waits of 5.5 to 9 s unexplained. Now they say that they lag, and the reason comes from a keeper that does not.

A wait counts from when the figures stop moving. Reports climb one loan a second, and after crashes old work arrives piece by piece. In 12 seeds,
the longest time with no task ending and no reason was 4.0 to 7.5 s with no faults, and 5.7 to 15.5 s with each peer crashing twice a minute.

A paused peer tells researchers only whether its traffic limit is the cause. Its other reasons name the volunteer's folders and habits.

## A cancelled job lost its profile

Once six of the eight keepers heard of the work only every 4 s, a job cancelled within that time could end with no work at all, after `status` had shown some.
Each keeper writes its own account of the end, and the first to answer is believed. An outcome brings a last report to all; a cancellation brings none.

The two keepers that hear often now send their cancellation to the others, who take its account if it is further than their own. Taking it only when the motion
is tabled failed in one seed of six, where a keeper had locked its own first. Asking for the status before each cancel was not built: a stranded job's cancel would wait for it.

**This narrows the gap and does not close it.** Under faults on 12 real peers, 5 of 54 cancelled jobs ended with less work than `status` had shown (1.16 s against 2.51 s in one),
and 10 of 67 read differently through two peers. It was not traced. The account is sent only once, and one that is not lagging is never replaced. A lying keeper can also inflate a lagging one.
