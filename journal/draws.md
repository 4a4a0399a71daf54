# Drawing checkers, and what a certificate would need against plotters

## Soonest, yet fair

A check should go to an idle core. But if the soonest bidder wins, a peer that always bids zero checks everything.

| Option | Outcome |
|---|---|
| Draw blindly | Fair, but a check waits behind a long step while cores idle |
| Take the best of several bids | Quick, and a liar takes most batches |
| **A deck: each draw is used once** | Bids change which batch a peer gets, not how many. Bids are asked only while thieves wait |

Hosts that finish together get the same bids, so a checker may answer that it has been outbid. Putting its card back then looked harmless. It let one peer see
635 requests where an even share was under 200. The card is now spent.

## Jobs that do not repeat

DESIGN's rule is two answers with f + 1 signers each, and at least two. A job of 200 leaves whose answer differs on half the machines
was at first found out in 18 of 20 seeds on 8 peers, and in 1 of 20 on 16. Each side convicted the other, until one was left.

| Change, each on top of the last | 8 peers | 16 | 16, f = 2 | 24, f = 3 |
|---|---|---|---|---|
| The finder tells the keepers, who fail the root (40 seeds) | 95% | 45% | 38% | 8% |
| Shunned voters count towards the two sides (40) | 100% | 98% | 90% | 90% |
| Panels also draw the shunned (100); taken out again | 95% | 97% | 89% | 93% |
| Shunned dissenters enlarge the panel, and so does f (100) | 100% | 100% | 100% | 100% |

A job with one such task is found out in 17 seeds of 40, and no design could pass 20: half the time its two runs agree.

The rule alone would leave a job that gives every machine another answer running for ever. Five different votes were once a proof of
that, but a bad host could pick three broken peers. Now nine different votes convince only the peer that drew them, and f + 1 such
peers must sign. With five, 6 liars of 16 failed 3 jobs of 100: a shunned liar, refused by all, took its few votes for everyone's.

## Floods of checks

`endless_checks` added up to 2.5 times the bound on delay. I took the ration's burst for the cause, but halving it changed no figure at all.
A check was charged only when a step ended, and the liar withdrew each after 2 s. Withdrawn steps are now charged, an owner's step cannot
displace another of its own, and a long check that confirms nothing forfeits the burst. Forfeiting it for every long check slowed honest jobs.

A liar that does not withdraw is convicted, but each of its checkers may call a panel, which doubled the cost. So a checker remembers its last long
answers, and a dispute ends when the accused is convicted. With half of the flood withdrawn, 69 of 72 runs are within the bound (16 peers, 6 seeds). The
other three (1.1, 1.3 and 2.7 times) have the liar as first keeper, and the worst is the slow replacement of the root's holder.

## Notaries: built, and not in use

They are commit `7f58047`, which is in the history but not applied. **Without it, f + 1 members who share keys can still sign a false value.**

Two members who share their keys could sign any value for a task that one of them held. The aim is that a plot wins only as often as a fair
draw names its members, and is convicted otherwise.

### The design

1. A host's **notaries** are the 2f + 3 people nearest to the hash of its key. Each has given it **pledges**: hashes of secrets.
2. The host signs a batch and **lodges** it whole with f + 1 of them, naming one pledge of each. Each notary keeps the batch, and answers with
   its secret and a signature over the batch and all the pledges. One honest notary makes the number unknown until the claim is lodged.
3. The f + 5 people nearest to the hash of the secrets are **drawn**. The host asks f of them, by chance or by their bids.
4. It **redeems** the batch by showing the notaries their votes. Of what is not redeemed in time the notaries run a quarter themselves, and a lie then calls a
   panel. A host whose claim cannot be checked at all is barred by that notary, eight times longer each time.
5. The fact carries the secrets and signatures. Lenders, homes, checkers and keepers use a fact only if, by their own member lists, its notaries and
   checkers are near enough. They allow for two nearer people, and do not count anyone who came later.

A batch of under 20 ms, or with more bytes than microseconds, and with no payloads, skips the draw: f + 1 notaries check it themselves. A plot that holds so many could
steer a draw anyway. That spares the joins near the root a round trip. Grids of under 96 people have no draws, which would name a friend too often.

Validity is untouched: `Certified.verify` and `quarry verify` still count f + 1 people, so old results verify. A fair draw is a condition for *using* a fact,
like having a witness, and a wrong judgement costs a redo.

### Rejected on paper

| Option | Why not |
|---|---|
| Keepers are the notaries | Every batch of a job passes 8 machines |
| Keepers appoint notaries (DESIGN's candidate) | A fact must carry the chain of committees, 3 KB for each hand-over, or readers must fetch it. Resumed jobs need their ancestors' chains |
| Notaries by a hash below a threshold in the submission | A grid that shrinks stops the job for good |
| Notaries for each job | A plot waits for a lucky job, and a bar is forgotten with each |
| One notary | Three friends win for certain wherever one is another's notary |
| A pool of checkers that stays warm | The host learns the pool from honest batches, and lies when its friend is in it |
| Lodging only the claim's hash | Nobody could convict a host that walks away |

### What a plot gets

`lab sim plotters` has 1,000 peers. A plotter is every job's first keeper and holds its root. A *forging* plot signs results, ends and draws itself, with
whichever accomplice as host and whatever secrets suit it best, which covers lending to each other and waiting for luck. An *abandoning* plot lodges
lies again and again, and lets only accomplices check.

| Jobs spoilt | f + 1 plotters | 10 (1%) | 20 (2%) |
|---|---|---|---|
| Abandoning, f = 1 (4 plots, 20 jobs each) | 0 of 80 | 4 of 80 | 6 of 80 |
| f = 2 | 0 of 80 | 0 of 80 | 1 of 80 |
| f = 3 | 0 of 80 | 0 of 80 | 0 of 80 |
| Forging, f = 1, 2 and 3 (6 plots each, 3 jobs each) | 0 | not run | 0 |

Two plotters spoilt 0 of 1,000 jobs by abandoning, and were both shunned (notaries then ran every abandoned batch). By forging they spoilt 0 of 500, and were
not shunned, since a forgery proves nothing to others. Forging wins every job if the plot is lucky in its notaries. At f = 1 that is about one 2% plot in seven
by calculation, and it was 3 of 4 plots of 10%. No honest peer was shunned. On real processes, two forgers of 24 spoilt 0 of 48 jobs, where two
who invented results with no draws spoilt 6. Two abandoners of 40 spoilt 2 of 80 before they were shunned.

### What it costs

These runs had draws switched on for smaller grids.

| | Without | With |
|---|---|---|
| Simulated full grid, goodput, 3 seeds: 64 peers | 0.446, 0.447, 0.461 | 0.383, 0.447, 0.459 |
| 32 peers of 8 slots | 0.461, 0.451, 0.458 | 0.447, 0.448, 0.452 |
| 256 peers | 0.440, 0.432, 0.436 | 0.428, 0.436, 0.438 |
| The same: messages, bytes, pairs of a job and a worker | | +15 to 29%, +55 to 72%, +3 to 8% |
| Simulated lone jobs on 40, 256 and 300 cores, 6 seeds: trees and games | | up to +10% |
| 20 rounds of wide joins | 3.6, 12.9, 20.9 s | 4.5, 17.6, 24.0 s |
| One wave of 10 s leaves | 26.8, 29.6, 37.0 s | 30.2, 33.0, 42.7 s |
| 24 processes, `campus-baseline`, side by side, 3 seeds: goodput | 0.324, 0.342, 0.355 | 0.313, 0.281, 0.337 |
| The peers' own CPU in those runs | 84, 82, 72 s | 94, 96, 82 s |
| `tree` of 1,440 leaves, likewise | 7.2, 7.6, 7.3 s | 7.5, 7.6, 7.9 s |

The real runs had waiting tasks, on a machine with several times more load than cores. They leave out the compiling that each new pair of a job and a worker
costs, and may overstate the rest. Still, the budget was 3% of goodput and 10% of a lone job's time, and both are missed. With 40 starved processes and a timeout of 1 s, late notaries
also led to new draws and to audits, and `check_cost` reached 1.56. So it is not the default. Time it on an idle fleet of 100 or more before deciding again.

### What failed

- Every waiting batch asked for pledges at once, and the notary forgot the first ones before they were used. Rounds took 200 s instead of 12.
- With credentials in the draw, a fact doubled in size, and the root's holder saturated its uplink: 66 s. A share now names its notary by key.
- Notaries ran everything that honest hosts withdrew after a crash, and a spine's rework was 8.7%, against a limit of 5%.
- Drawn votes first counted on any basis. A host could then lodge one item and show an honest checker another.

One test fails with them: `liarsWhoAgreeWinOnlyWithoutTheDefences`, at seed 7. Of 160 seeds, one gives a wrong job with notaries and one without.

### Holes that are left

No second reader has reviewed the design.

- A try wins about 8B/N of the time and not B/N, since the host chooses among six and judges allow for two more. A checker that always bids zero gains from that choice again.
- A host can lodge a few hundred lies before the first is run, 20 s later.
- A lie that nobody can run earns a bar, and no conviction.
- Only peers that have not restarted since a job was made count against an old or missing date, so draws weaken in a job of days, or after a blackout.
- A member's notaries never change, so a plot could recruit them.
- Four members can still convict anyone, or fail a job as unrepeatable.
