# No host dials a keeper for a notice

**Problem.** A host told 16 likely keepers of each late check, and then that it had come. It did the same for dissents, told four of each pass, and looked the job's record up for it. A dozen machines keep all jobs, so each got nearly all of that, mostly over new links.
At 10,000 peers it took 30 to 75 ms a second of each keeper's thread and 25 to 100 dials, before any fault. In a cut it [filled them](thirty-thousand.md). Their budget for it at 30,000 is about 45 ms a second.

[The defence](quarantine.md#runs-that-nobody-compared) must stay: a faulty host that leaves before its check has come is caught by the keepers.

## Options

Only the last was built here.

| Option | Why not, or why |
|---|---|
| Tell fewer keepers | [Built before](thirty-thousand.md#ending-the-congestion). Those few may have no seat |
| Send no notice once a second checker has the run | It removes most. But the job may end before that check does, which is what the notice is for |
| Tell one keeper, who tells the others | A twelfth of the flood, which is about 250 ms a second in a cut at 30,000, and still grows with the grid |
| Eight steady peers hold a job's notices, and keepers ask them at the end | A prototype. With all eight lying, a faulty host escaped in three runs of four. They forgot at a restart |
| Forwarders for each job | Two for each of 200 jobs are 400 links at each keeper, and a bundle would hold about one notice |
| **Clerks for each campus carry all jobs' letters, and the host waits for keepers' signed receipts** | The keepers stay the only holders, so hand-overs, restarts and finished parts are as before |

[The protocol](../docs/protocol/facts.md#word-for-the-keepers) has the steps. These are the reasons.

- **Clerks are of the host's campus,** so a cut leaves it its clerks. Their number grows with the campus, to 47 at 30,000 peers, and beyond that their rounds lengthen. So neither a keeper's messages nor a clerk's hosts grow with the grid, even if one job has all of it.
- **A quorum's receipts are needed,** seven of eleven. With two lying keepers, five honest ones then hold the notice, and the rest cannot decide without them.
- **Batching alone was not enough.** A notice costs two signatures to verify, 0.44 ms, which is as much as its message did. So keepers leave it unopened for 15 s, on disk. A drop is a secret whose hash the notice carries, and costs no signature.
  That also frees the job's 16 places for the notices that stay. In a cut, 79% used to find no room.
- **Letters are dated,** or one lying clerk could fill those places with old ones.
- **Slow keepers look like lying clerks.** The second try therefore goes to other clerks, which costs keepers no more messages. Only the third costs them a dial, at one keeper, after a random wait that grows with the grid.

## What went wrong on the way

| First version | What showed | Now |
|---|---|---|
| A dissent's first notice went straight to the keepers, for fear of a cut within the clerk's round | About 4 dials a second at each keeper, at 10,000 | It goes to clerks of two other campuses too |
| Every peer that had run a specimen told of its pass, and keepers verified each at once | Bundles took 180 ms a second after a healing. I take that for passes, since each side then hears of the other's convictions | Only voters tell. Keepers open 50 a second, and the rest when a job needs them |
| The last resort told all 16, and looked the seats up | In a campus that is cut off no letter gets a quorum, so nearly all came to that | One keeper at a time acts as a clerk |
| Each campus had four spare clerks | Up to 58 bundles a second at 10,000, where 23 were usual | Spares are other hosts' usual clerks |
| An outcome waited a twentieth of the job's age for letters | A task of 10 ms that had waited for a core ended 3.5 s late | A job is no older than its CPU time |

## Simulated

Each keeper's ms a second for notices, drops, dissents and passes, without handshakes, and its dials a second for them. `fleet`, 10,000 peers, seed 1, one run each. The cut came at 105 s before, and at 45 s after.

| | Calm | The first minute of a cut | The whole thread in the cut |
|---|---|---|---|
| Before | 31 to 75; 25 to 103 | 84 to 124; as many as a full thread could take | 100%, with a lag of 11 s |
| The first version | 41 to 81; 1 to 5 | 50 to 68; 9 to 10 | 41 to 63%, and one keeper was full |
| With dissents by clerks, and only voters' passes | 19 to 26; under 1 | 36 to 52; 1 to 9 | 36 to 50% |

The later runs also have handshakes on a thread of their own, and the last has fewer renewals. Passes were not paced yet, and the last resort and the spares were the first version's.

At 400 peers, on two seeds, a cut took 12 and 15 ms a second before, and takes 6 and 5. A calm grid of that size pays more: 0.6 and 3.1 before, and 4.3 and 5.4 now, since few letters share a bundle.

By arithmetic, a keeper at 30,000 gets 47 bundles a second and sends 47 receipts, which is 48 ms. Passes add 11 ms, and those of a job that ends. So it is bounded, but over the budget of 45.

## The odds

[Trust](../docs/trust.md#clerks) has the table. A host tells of a late check half a second before it used to, which is a clerk's mean delay. It cannot foresee that a run will be overtaken, so keepers also wait up to 3.5 s before an end.

**This is not the old defence in every case,** so [grids of up to 3,000 peers keep the old way](bugs/lying-clerks-hide-a-host-that-leaves.md). If both first clerks lie, a host that leaves within 2.5 s takes its notice with it. If all six do, that is 5 s and up to 30 s more. It matters only if no second checker has the run either.
With 29% of the clerks lying, the time in which a host's leaving loses its notice grows by 0.2 s on average. The early start takes half a second off it, and it was 3 s or more before.
Falling back no later than before would take knowing 5 s ahead that a check will be late, or the old flood whenever keepers are slow.

`LyingClerksTest` has clerks that withhold, deliver to too few, forge receipts and retractions, restart and are flooded, two lying keepers beside them, hidden seats, a wrong clock and a blackout. Six of its guards were taken out, and each failed its test.

## What still grows

- **Convictions.** Every peer hears of each. At 10,000 peers that took a laptop up to 0.7 ms a second, and a steady peer up to 7, with bursts of 34. It grows with the number of liars, each of whom is convicted twice a week at most.
- **Passes of one job on the whole grid.** Each of four keepers verifies all 30,000 for a specimen, which takes 7 s of its thread. What it has not opened by the outcome, it opens at once.
- **Clerks' traffic.** A letter has about 1.5 KB, and goes to twelve keepers twice. By arithmetic that is 450 MB a day for the mean steady peer at 30,000.
- Dissents in a job's first 30 s, a second machine's failure, new specimens and the notices of audits at f = 0 still go straight to the keepers.
- About 32 members who flood one clerk fill it, and its hosts then need their second try.
