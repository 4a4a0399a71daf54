# The night

**Problem.** A job waits while four of its eight keepers are away. With 6 of 12 peers paused, 6 jobs of 10 stood still, and when 9 of 14 left
within 8 s, three were stranded. Keepers were the closest peers that called themselves steady, so a liar could ask for a seat.

## Who says that a machine stays on

| Option | Why not, or why |
|---|---|
| The peer itself (the released design) | 4 pretenders beside 10 honest desktops, among 200 peers: two or more sat in a committee of 43 of 78, 60 of 85 and 55 of 82 jobs in three short nights. A committee withstands one |
| Others observe it | Not built. Each observer would have its own order, and a job is found by all having the same one. And a liar can simply leave a laptop on, so 2% of the members would still hold 2 seats in 7 |
| The operator, in the charter | Not built. The charter travels with every reservation, and 1,500 keys are 48 KB. The list's index would have to be rebuilt with each charter |
| **The operator, in the member's certificate** | It is already in every entry of the list. No pretender got a seat. The price: vouching for a member later means a new invitation |
| No preference at all | Not built. It would be safe, but a lab of a few desktops and many laptops would lose what works for it today |

A peer's own claim remains the second tier, so **a cooperative that vouches for nobody is as exposed as before**. Only keepers use the first tier:
an operator may vouch for a dozen machines among 30,000, and those could not be everyone's homes and boards too.

**A bug that this found.** Gossip sends a known peer's new announcement without its credential, and the receiver made it whole with the
credential that it had. The signature held, and the lists' digests were equal. So a renewed certificate reached only the peer's neighbours,
and to all others the member would have expired on the old date. The announcement now names the certificate. The first test passed without
the fix, because simulated peers share the storage of their lists.

## Handing over

Ten saved jobs on real keepers in the simulator, 30 seeds each; the figure is jobs without a quorum 90 s later, of 300. "Before" is
the parent of 58837e2.

| Who goes | Warned, before | Warned, now | Crashed | Silent |
|---|---|---|---|---|
| 9 of 14 within 8 s; 7 have joined | 0 | 0 | 41 | 249 |
| the same within 1 s | 1 | 0 | 290 | 290 |
| all 14 at once; 7 have joined | 300 | 0 | 300 | 300 |
| 6 of 12 at once | 229 | 0 | 229 | 229 |

Three things stood in the way of a warned hand-over. Nobody proposed when all were leaving. A successor needs seven receipts, and a leaving
keeper gave none, so with too few heirs no seat changed hands at all. And leaving peers were themselves the next in order, and each
refusal cost a second. A leaver's wait in the first row fell from 1.27 s to 0.79 s. None of this touches the consensus: a successor is still one
motion, with the same receipts and quorum, so the Spin model is as it was. 300 seeds of each keeper storm and of `chaos` passed.

**Without a warning nothing has changed,** and only the choice of keepers helps. Taking a broken link for as good as a report of death changed
no figure in the table, since gossip buries a crashed peer as fast, and was dropped.

The warning of a suspend comes from logind, through `systemd-inhibit` and `gdbus`. It was tested against a stand-in for those, and not on a laptop.
macOS and Windows have such warnings too, which are not used.

## A night, measured

`quarry lab sim night`, one seed each, on the rebuilt work core as it stood at 513a8fb (the first row with an early change to its backups).
Each phase gives goodput on the cores that are awake, and the share of work redone.

| Peers | Evening | Jobs | Lost | Waited over a minute for keepers | Day | Lectures | Evening | Night |
|---|---|---|---|---|---|---|---|---|
| 160 | 1 h | 712 | 0 | 0 | 0.456, 7% | 0.442, 13% | 0.437, 14% | 0.379, 25% |
| 1,000 | 10 min | 953 | 0 | 0 | 0.467, 8% | 0.429, 17% | 0.363, 31% | 0.320, 43% |

No committee needed a hand-over, and none held two pretenders. A run of 30,000 peers, with load for only 2,000 cores, was stopped after 120 of its
400 s, which had taken 15 minutes on a busy machine. `quarry lab run night --peers 32 --tasks wait`, where 22 peers sleep within 30 s: all 56 jobs
were right, and 2.9% of the work was repeated.

**The keepers' targets held, and those for work did not:** at most 3% redone, and goodput within 5% of the day's. Much is redone with no fault at all,
so the first place to look is the work core, with tasks of 2 to 30 s on machines of one or two cores:

| A day with no fault | Earlier work core | Rebuilt | Rebuilt, no backups |
|---|---|---|---|
| 160 peers, full | 0.481, 3.4% | 0.452, 8.3% | |
| 300 peers, jobs too small to fill them | 0.372, 32% | 0.289, 57% | 0.347, 19% |

The second row was first taken for a collapse at scale, because the larger nights had shorter hours and their jobs shrank with them. New jobs also
shrink as laptops go to sleep, so the night's own figures may have the same cause. That was not examined.

## Where the repeated work came from

Every run of a step was logged with its role, the state of the run before it, and the caller that cancelled it. The figures are shares of all core time by day
and in an evening of ten minutes, on 160 peers, one seed.

| Cause | Day | Evening | What was done |
|---|---|---|---|
| A check that ends after its host has gone to sleep. Both runs were lost | 0 | about 4.5% | At f ≤ 1 the checker has both votes, and deposits the certificate. Homes pass facts on for 90 s |
| Backups of running or finished leaves, with their own checks | about 3% | about 4% | Most were of a job's first steps, when no step's length is known. Several unfinished loans now show it. A peer takes a backup only when it has been idle as long as its last step took, and a long check gets twice the patience |
| A second checker behind a first that was only queued | about 2% | about 4% | If the soonest bid was busy, patience is 8 times the expected time and not 2 |
| Queues of minutes at slow machines, which are drawn as often as fast ones | in the above | in the above | A checker refuses at 3 batches and 30 s a slot |

**The best figure was rejected.** Refusing at 2 batches and 3 s repeated 1.7% and 3.2% in two short nights of 80 peers, against 2.8% and 4.0% for the chosen limit and
4.3% and 5.3% for none. But it made 15 to 65 refusals for each check, and a peer that never refuses got 2.1 to 2.5 times an even share of the checks, against 1.4 to 1.8
for both others. That is a liar's odds. The 1.4 to 1.8 itself is unexplained; rations and stale bids also spend draws.

| Run, one seed | Repeated in all | Day | Lectures | Evening | Night |
|---|---|---|---|---|---|
| 160 peers, 10 min, before | | 0.544, 5.9% | 0.444, 9.5% | 0.407, 16.5% | 0.379, 27% |
| 160 peers, 10 min | 3.6% | 0.504, 2.0% | 0.502, 3.5% | 0.454, 4.6% | 0.444, 4.0% |
| 160 peers, 1 h | 3.9% | 0.504, 2.4% | 0.476, 3.7% | 0.474, 4.2% | 0.494, 3.3% |
| 1,000 peers, 10 min | 6.3% | 0.511, 1.8% | 0.459, 5.7% | 0.450, 8.3% | 0.446, 6.8% |

No job was lost or waited for keepers. **The 3% is still missed,** and so is goodput within 5% of the day's, although the day's figure flatters: it passes the ceiling of
0.5, because checks lag behind while the grid fills. What remains is mostly backups of leaves that wait for a check, and the second checkers of those.

- At 30,000 peers the run was stopped after 100 of its 400 s, which had taken 18 minutes. No job had waited, but the evening had not begun.
- On 32 real processes, where 22 sleep within 30 s and steps are short, nothing was gained: 4.3% before and 4.2% after, side by side, and 5.6% on a busier machine.
  Abandoned runs were 13% of first runs before and 17% after, in single runs.
- Simulated `campus` repeats 1.3% and 0.9% in two seeds, where it repeated 2.5% and 2.1%.
- The price: `stragglers` takes 1.28 times its usual time with slow peers and with hoarders, where it took 1.16 and 1.10.

## Found on the way

- A check with no steps ended before its timer was set, and then asked every 2 s, for ever, whether it was still wanted.
- The guesses that a checked job lost were not lost in a hand-over, as was thought, and keeping finished subtrees changed no run. A lender took the task back just as its holder
  finished. It now waits once: no slow run in 64 seeds, from 4 in 48.
- Nobody told a sleeper's borrowers and checkers of a cancel. They now ask the keepers, and so does a peer that wakes.
