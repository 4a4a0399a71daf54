# The fleet at 3,000, 10,000 and 30,000 peers

**The question for a borrowed machine.** Does `fleet` keep its promises at 30,000 peers, through load, bell, cut and drain, and how long does that take on 32 cores?
The development machine cannot say: its cores are shared, and every thread of the simulator waits for the slowest. So one machine of 32 cores and 64 GiB was held for under an hour.

**The answer: no run reached the end of its drain, and what stands in the way is the protocols.** 30,000 peers congest while the grid fills, and 10,000 when a campus is cut off. 3,000 come through both, and then wait for their keepers.
[Scale](../docs/scale.md#the-fleet-simulated) has later figures, from [an attempt to end that](#ending-the-congestion). Each one here is from one run of `102420fb`, unless another is named. A throwaway probe timed the lanes, counted frames by kind, and ran the history's checker every 30 simulated seconds.

## Where it breaks

| | 3,000 | 10,000 | 30,000 |
|---|---|---|---|
| Jobs, on the same dozen keepers | 20 | 67 | 200 |
| **Filling:** goodput, in the 15 s up to about 30 s | 0.40 | 0.41, and then 0.48 | **0.21** |
| The dozen's threads, busy | | 68% | 100% |
| Peers with a full thread | | 0 | 166, with 1.1 million events queued |
| Jobs that are not yet saved | | 14 | 122 |
| Worst wait | 2.3 s | 4.5 s | 15 s when it was stopped |
| **The cut:** goodput | 0.38 | 0.27 to 0.36 | not reached |
| Peers with a full thread | at most 9, at `fae220a6` | 140 at first, and **284 at 40 s after it healed,** still rising | |

**Steady peers spend their threads on handshakes.** A dial costs 2 ms at each end, and the larger the grid, the fewer messages find a link open. While 30,000 peers filled, they dialled 190,000 times a second, and 120,000 links were displaced.
While 10,000 filled, there were two offers to idle peers for three dials, and nine offers in ten were passed up. Each needs a look-up and a relay. My reading is that a full thread then makes answers late, and late answers cause more dials, so the state feeds itself.

**The dozen's load grows with the grid,** against the rule that no peer's does. They keep every job. In a cut, each orphan asks them whether its job has ended, and each host tells all keepers of its late checks. Each such message is mostly a new link.

**The cap on links is a part of the cause.** The cut at 10,000 was repeated with 4,096 links in place of 1,024. That was not kept, since the dozen stayed full, and its cost to real peers was not measured.

| Up to so long into the cut | 25 s | 40 s | 55 s |
|---|---|---|---|
| Full threads: 1,024 links; 4,096 | 140; 45 | 121; 33 | 31; 26 |
| Goodput | 0.27; 0.31 | 0.28; 0.35 | 0.28; 0.34 |

**10,000 peers congest without a cut too,** in a run with two minutes of load and seed 2, whose liars therefore begin five times as fast. With 77 convictions and the bell, goodput fell to 0.31 and the dozen were full.
It was stopped 22 s after the load, with 63 jobs whose cancellation had not yet come through. That was not traced.

**The drain at 3,000 waits for the keepers.** In a run of `fae220a6`, the trees had done all their work about 85 s after the load. 165 s later, twelve were still [held for disputes](quarantine.md), most of them far into the limit of eight steps, or 320 s.
All 272 open disputes were notices of late checks that nobody had dropped, a quarter of them from liars. The keepers were running those items themselves, on their own few cores. [Their hosts had gone, or the drops were lost](quarantine.md#runs-that-nobody-compared).
Recalls and repairs follow that wait. In the later run, one laptop that held the top of a repaired job was sent recalls over and over, and verified each anew, and its ready tasks waited 13 s.

**Traffic** at 3,000 is half payloads, as at 1,000. Jobs in rounds get half their share on average. The poorest job, at 0.07, was not traced.

### On the way to 100,000

| What grows | How |
|---|---|
| The dozen's load | With the jobs and with the orphans. It is the first limit, between 3,000 and 10,000. Always-on machines must grow with the grid, which was not tried |
| Dials | Towards one for each new pair of a peer and a steady peer. It is the second limit |
| Convictions | With the grid, and every peer hears of each. 3,000 peers had 38, and bulletins took about 110 MiB a day of the mean peer. By arithmetic that is a gigabyte at 30,000, while liars begin at this scenario's pace |
| The simulator's heap | 0.7 MB a peer while 30,000 fill, and 2.4 MB in the drain of 3,000. So a whole run of 30,000 may need over 64 GB |

## Where the simulator's time goes

**The limit** is the events' own time over the cores. An event takes 25 to 45 µs, and the profile is flat, [as before](faster-simulator.md#the-roofline). A healthy run of 30,000 would have about 2.5 billion events, which is 40 minutes with no waiting at all.
So 45 minutes need fewer events. Congestion triples them.

| 15 simulated seconds on 32 cores | Events a peer-second | Took | The limit | Waiting for the slowest lane, and pauses within windows | On one thread |
|---|---|---|---|---|---|
| 3,000, full, with the code of two hours earlier | 66 | 7.5 s | 2.7 s | 4.3 s | 0.5 s |
| 10,000, full | 65 | 21.9 s | 11.8 s | 8.0 s | 2.1 s |
| 30,000, congested | 240 | 152 s | 116 s | 28 s | 7 s |

The last lane of a window is mostly the one with its heaviest event: at 10,000 peers the slowest lanes add up to 14 of the 22 s. So more lanes or threads gain little. Collections pause a run for about a tenth of its time.

| Tried | Result |
|---|---|
| Windows of 5 ms, as a bound on what any cleverer barrier could gain | 1.2 to 1.7 times as fast at 3,000. At 30,000, where it matters, the parallel part went from 69 to 48 s, in a pair whose slower run had its cores withheld by the host. It changes the model, and lanes for each campus were not built |
| The JVM's usual inlining | No faster, in two pairs at 3,000 |

## The heap

**I set out to shrink the ledgers, and they were not the problem.** After four minutes, 1,000 peers' homes held 235 MB, most of it in three equal copies. My first walk of the heap showed six times that, since it followed weak references.

| Change | Before | After |
|---|---|---|
| [Folded items](recalls.md) are deflated, on real peers too, and their two voters share one copy | 1.6 KB more for each peer-second | 30% of that by deflating, in a sample. Real signatures will shrink less |
| Peers share each proof and specimen, and disks share a row's large fields | about 7 KB for each peer and conviction | under 1 KB, by arithmetic |
| A link's glossary is one array | 25 to 67 KB a peer | about 6 KB |
| Peers share the hash trees of inputs | 175 KB a peer after six minutes | not measured |

## What else grew with the square

- **An unlisted peer pulled once for each bulletin, and a pull names all that it holds.** Registrars now offer their latest with each answer, and pulls are rationed by their length. In a test with 240 bulletins, a peer now names under ten fingerprints for each.
- **Each peer looked at all proofs every 5 s, and at all specimens for each new one.** It now looks when a proof can lapse, and at the specimens of that job. These were found by reading, and not timed.
- **Always-on machines drew lots with all steady peers to be [excused](roles-by-capacity.md),** which took minutes. At 10,000 peers, those that were still boards and relays had up to 6,500 events queued, and the others under 30. They are now excused within seconds.

That run, of `86575972` with the idle time cut to 27 s, had waits of 10.6 s, and **one late answer:** "unknown" after 10.3 s. By reading, the client counts a gateway's lag as time for carrying. No later run had one, and it was not mended.

A simulated signature is mostly zeros, which [packets](bytes-of-a-fact.md) shortened. The meters now count it in full.

## Ending the congestion

**The question for a borrowed machine.** Which messages fill the threads at 10,000 and 30,000 peers, and does each change below empty them? Smaller grids do not congest, so one machine of 32 cores is the least that can say.

**The answer: two small causes are mended, and 10,000 peers still congest when a campus is cut off.** A throwaway probe counted each thread's time by kind of frame, and each dial by the message that caused it. All runs have seed 1. Most had a short idle time and an early cut, and were stopped without a check of their history.

**I expected offers to idle peers, and they were not it.** While 10,000 peers fill the grid, a steady thread is 30% busy at the median, and then 15 to 20%. The dozen are 55% busy before anything happens, and up to 85% later. No one message explains that: inputs take 150 ms of each second, passes of specimens up to 200 with their dials, and the rest is spread thin.

**A cut sets it off through late checks.** Nearly every host then has one, and tells sixteen peers of it, and then that it has dropped it. That was 470 of the 590 dials a second at each of the dozen.

| Each is one run | The cut begins at | 30 to 35 s later: the dozen's threads; the median steady one; full steady ones | Later |
|---|---|---|---|
| Before, `cc9cdad7` | 65 s | 100%; 81%; 173 | stopped |
| At most 150 handshakes a second, the others waiting | 36 s | 95%; 36%; 0 | the dozen stayed full |
| Two keepers are told, and orphans do not search | 36 s | 99%; 24%; 0 | the dozen were at 50% 15 s later |
| Four are told, and orphans do not search | 25 s | 100%; 31%; 0 | 53% after 90 s; full from the healing on |
| None is told, as a bound | 25 s | 69%; 28%; 2 | **full from the healing on,** with 111 steady ones |
| Four are told, with both mends | 180 s | 100%; 45%; 10 | 81 steady ones were full after 70 s |
| The same, with 40 always-on machines | 180 s | 57%; 22%; 1 | 57% and 18% after the healing and the bell; stopped at 430 s |
| All sixteen are told, with both mends and 40 always-on machines | 180 s | 100%; 46%; 5 | 225 steady ones were full after 100 s, at a goodput of 0.14 |

**Telling fewer keepers was built, and taken out again.** In `c07b9723` a host told 2f + 2, and each keeper asked the others before the job's end. But those few may hold no seat, so it thinned [a defence](quarantine.md), and the dozen congested all the same. The last two rows are its price: with it, more always-on machines would have been a cure.
Acknowledgements would close that gap, but come late just when keepers are busy, which would bring the flood back. They were not built.

**What keeps the dozen full is the readers of inputs.** A read that is late is asked of the next keeper, up to all twelve, and then the reader searches for the job as a client would. Each of those is a new link. 55 s into the late cut, that was 140 of 255 dials a second, and most of the questions.
After a healing, passes of specimens start it instead, since each side then hears of the other's convictions. The cure is to have a job's hosts serve its inputs, which is not built.

| Kept | Its own effect |
|---|---|
| An orphan searches only when a keeper says that the job has ended. It also searched when a peer did not know the job, as none does in a campus that is cut off | In the test, from 178 questions in 25 s to at most 3 |
| Always-on machines are excused from 16 steady peers for each, not from 32. The cut had taken 10,000 peers below that, and so made the dozen homes, boards and relays | About 15 dials a second at each, and 6% of its thread for boards, homes and registrations, are gone |

Two more were tried and not kept. The limit on handshakes spares steady peers, but left the dozen full, alone and with the mends. Having only a job's voters tell of their passes changed almost nothing in one pair of runs at 2,000 peers.

**On the code that was kept,** 5,000 peers also congest in a cut. 10,000 need no cut: the dozen were 93% busy just before the bell, and 262 steady peers were full 70 s into it. By then readers made over half of the dozen's dials.
So the rule that no peer's load grows with the grid is still broken, and offers to idle peers were left as they are.
