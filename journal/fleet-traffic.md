# Where a volunteer's bytes and events go

**The problem.** The median volunteer of `fleet` should move 500 MiB a day, and a peer should have 15 to 20 events a second, so that 30,000 can be simulated. They had about 2,000 and 70.
The guess was that one cause lay behind that and behind rough shares: loans spread each job over the grid, and peers keep changing jobs. **That guess was wrong, and both aims are still missed by far.** [A later attempt](signs-of-life.md) says who is capped, and why.

**The method.** A throwaway probe counted every frame by its kind, every loan and fetch by its cause, and each job's cores. All figures are simulated, on 200 peers at f = 1, with no drain. Each is from one run, unless seeds are given.

## The table

Ten minutes of load on seed 11, of which the last five are measured. The median volunteer had 1,621 MiB a day, and a peer 59 events a second. The run already [names repeated stretches](bytes-of-a-fact.md), and saved a little too much by that, since a simulated signature was then mostly zeros.

| At the mean laptop | MiB a day | Messages that a peer sends in a second | Floor, MiB a day | What makes them |
|---|---|---|---|---|
| Code and other payloads | 1,115 | under 0.1 | 90 | 12 new jobs an hour for loans, and 3 for checks. One check in five of those fetched the jar of 20 MB |
| Ranges of inputs | 500 | 2.1 | 100, which is what is read | Two of eight jobs read a few hundred bytes for each leaf, far apart |
| Checks | 351 | 2.8 | 15 | 3,100 items an hour in 1,900 batches. Bids and signs of life are 1.7 of those messages |
| Ledgers: deposits, readings and endings | 327 | 1.2 | 15 | Each fact goes to three homes. 27 hand-overs an hour read and write whole ledgers |
| Loans: renewals, reports, results and warrants | 185 | 3.2 | 10 | 480 loans an hour, and 3.5 that are open. The loans of roots and of their holders are two fifths of the renewals |
| Members, and links' signals | 140 | 9 | 10 | Beats are 5.3 of those |
| Items that are kept for recalls, or unfolded | 88 | 0.1 | | |
| The census | 51 | 5.3 | | Three reports a second, and their answers |
| All else | 139 | 2 | | |

The floor has steps of 8 s, 1 KB for each check, and one jar in 16 minutes. It has no ledger at three homes within five seconds, which is a promise.

| Events, in a run of four minutes on seed 1 | A peer-second |
|---|---|
| Frames that arrive, 6 of them at relays | 35 |
| Events that found the simulated thread busy | 13 |
| Timers of the census | 3.4 |
| Turns of paused steps | 2.2 |
| Ends of steps | 1.9 |
| All other timers | 9 |

**The profile is flat.** An idle grid of this size already has 14 to 17 events a peer-second, and 100 to 170 MiB a day.

## Peers do stay with their jobs

A peer holds loans of 1.8 jobs on average. Most jobs in mid-life keep 25 to 40 holders for a share of about 22 peers, and 35 to 60 cores for minutes on end.
Fetches for loans come from new jobs, which must get their hosts: in a run of three minutes, three new jobs explain about 135 of 160.
Honest holders engage a stranger for a check once or twice an hour.

**Runs of three minutes mislead.** Most jobs in them are young or in its tail. They have 700 to 900 loans an hour, and a window of 90 s in which one jar of 20 MB counts as 19,000 MiB a day.

**One liar decides the median of such a run.** If a member who floods checks holds the large job, each of its acquaintances fetches that, dissents, and calls a panel, whose members fetch it too.
That took the median from about 2,500 to between 4,100 and 13,700 in six of 16 runs, with half of the peers on course for a cap. It follows the liar's acquaintances, so it should weigh less in a larger grid.

**Seed 4071 has a median of 16,622, and I blamed that liar wrongly.** At `cc9cdad7`, peers served 2,432 MiB of payloads in the window, and the two jobs in which the flooder was convicted had 64 of them.
The job with 20 MB of code had 1,384, and another's inputs 949. Of the peers that began to fetch that code, 27 had loans, 24 had honest members' checks, 3 a specimen, and 18 the panels of a false accuser, who was then convicted.
The median jumps once half of the peers have moved one such file in 90 s. A run that differed by chance served 1,505 MiB, and had a median of 2,816.

What lasts is a flooder who is never convicted. It could have each peer fetch a large job every ten minutes, which is 2,900 MiB a day with jars of 20 MB. That is now once an hour, or 480, by arithmetic. It changes no first fetch, and so not this seed.
Two ways to bound those were not built: an outsider fetches from the asker alone, or only a drawn part of the grid may be asked. Both would change who can sit on a panel.

## What was changed

Three minutes of load, on seeds 11, 12 and 13. The rows are of different builds, which other changes also reached, so small differences mean nothing.

| | The mean laptop's protocols, MiB a day | Events a peer-second | Goodput while full | Median, MiB a day |
|---|---|---|---|---|
| Before | 2,032; 1,891; 2,741 | 70; 76; 91 | 0.456; 0.475; 0.461 | 3,098; 2,184; 13,687 |
| Packets name repeated stretches | 1,457; 1,740; 2,466 | 69; 80; 100 | 0.453; 0.472; 0.462 | 3,522; 2,701; 2,374 |
| And a first form of the changes to reports and checks | 1,502; 1,768; 2,293 | 68; 79; 91 | 0.450; 0.473; 0.461 | 2,507; 2,349; 4,148 |
| And a slow census; taken out again | 1,513; 1,770; 2,293 | 64; 75; 89 | 0.454; 0.469; 0.455 | 4,930; 2,615; 5,594 |
| **As it is now** | 1,397; 1,813; 2,303 | 67; 81; 95 | 0.459; 0.473; 0.465 | 2,899; 2,792; 2,633 |

**The protocols fell by a sixth. The events did not fall, and no gain shows in the median.** The counts of each kind of message say more about the small changes:

- **An old job's short checks take no bids.** That saves 0.8 to 1.7 messages a second. But bids had sent checks to idle cores, which now take about a seventh more loans.
- **A report lists its loan's parts only where the status shows them.** The mean report hardly shrank, since those of roots outweigh all others.
- **An outsider stops fetching when its check ends.** In one flood, on seed 11, a laptop's payloads fell from 12,220 to 10,562 MiB a day, though more peers began to fetch. The median rose.
- **A peer hurries its census only while it has spare tasks of an unsettled researcher.** With the slow census forced on 200 peers, reports fell from 2.06 to 1.54 a second, on one seed. It applies from 1,000 busy cores on, and no fleet of that size was run for it.

`fleet-heavy` on 80 peers, with two minutes of load, drained in 170 s and broke no promise. Its goodput was 0.463.

## What failed

On seed 2 with no liars, unless it says otherwise. Before, that run had 76 events, 870 loans an hour and 450 of under a second.

| Idea | Result |
|---|---|
| A thief that has just fallen idle gets only a task that has waited 2 s, and so is probably large | 620 loans, and 250 small ones. But refusals ate the gain: 77 events, and the same bytes |
| Only the root's holder calls strangers to a new job | As many fetches. Idle peers brought the job in their place |
| A parked thief makes a lender cut eagerly for only 0.3 s | Half as many hurried batches, and no fewer loans or events |
| And an old job's new loan is not cut at once | No change beyond the noise |
| Batches of up to 2 s, whose leaves fold into one item (80 peers, seed 11) | A tenth fewer items, and no fewer bytes. Checks go first, so the leaves that a cut leaves do not end together |
| A checker looks at its batches at the peer's tick, and its first answer counts as a sign of life (seeds 11 to 13) | One event fewer. It moved the timing of every check in every grid, and three tests failed in the run that had it, which was not traced |
| The census of every 4 s from 200 busy cores on, and not 1,000 | Three events fewer. But two tests of shares, on 80 and 200 peers, fell just under four fifths. It is the commit "Report to boards seldom from 200 busy cores on" |

## The poorest job

It had 0.35 of its share in the long run, and 0.2 to 0.6 in the short ones. The target is 0.7. **A job gets its share while it has tasks, and the poorest are those with long tails.**

| The long run's jobs, in stretches of 10 s | Cores over the mean of the open jobs |
|---|---|
| With 20 ready tasks or more | 0.93 to 1.66 |
| With fewer | 0.08 to 0.38 |

A tail lasts 35 to 80 s. Its last task takes up to 30 s at speed 1, and its check begins only then. A job of two minutes, or a round of one, cannot make that up by any rule for shares.
Repaying it would move more peers between jobs, which [doubled the loads of code](fair-shares.md#a-census-with-a-memory) once. What would help is to start a long step's check beside it, when its job has nothing else to run. That was not built.

One job with inputs did stay at 0.2 to 0.3 for 40 s with hundreds of ready tasks, on seed 12. Its steps wait 50 ms for each read, and the hosts that granted its claims did not stay. That was not traced further.

## First reads from a job's own hosts

Not built. A host can serve only what it has, and the probe noted for each range whether any peer had fetched it before.

| Ranges for each peer-hour | Seed 11 | Seed 12, with no liars |
|---|---|---|
| Checkers' reads that the host served | 281 | 738 |
| Checkers' reads that a keeper served | 6 | 19 |
| First runs' reads that no peer but the keepers had | 167 | 554 |
| First runs' reads that some other peer had | 141 | 214 |

So hosts already serve 98% of the checks, and half of all reads. Over half of the rest must leave a keeper whoever passes them on, and placing whole segments with hosts would move 50 MB to 1 GB for a job that reads about 17 MB here.
A directory of who has read what could save the last row, which is a seventh to a quarter of all, and would cost two messages for each read.

Keepers served 0.07 to 0.53 ranges a second for each peer. At 30,000 peers that would be 2,000 to 16,000, and a keeper serves 400. Jobs there read far more densely, so reading ahead should lower it. That is reckoned, and not shown.

## What stands in the way

- **A fact for each leaf of a second or more,** at three homes within five seconds. That is about 500 MiB a day for checks and ledgers, and only a weaker promise would lower it much.
- **Sparse reads** cost about 1,200 bytes for a few hundred that are read, once from a keeper and once to the checker. Sending a batch's ranges with it should save about a quarter of that, and half of their messages.
- **Two fifths of the messages pass a relay,** which adds 140 bytes and an event to each.
- **The last seconds of each job and round** make most of the loans of under a second, as its hosts divide what is left.
