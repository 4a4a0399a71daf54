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

**The keepers' targets hold, and those for work do not:** at most 3% redone, and goodput within 5% of the day's. Much is redone with no fault at all,
so the first place to look is the work core, with tasks of 2 to 30 s on machines of one or two cores:

| A day with no fault | Earlier work core | Rebuilt | Rebuilt, no backups |
|---|---|---|---|
| 160 peers, full | 0.481, 3.4% | 0.452, 8.3% | |
| 300 peers, jobs too small to fill them | 0.372, 32% | 0.289, 57% | 0.347, 19% |

The second row was first taken for a collapse at scale, because the larger nights had shorter hours and their jobs shrank with them. New jobs also
shrink as laptops go to sleep, so the night's own figures may have the same cause. That was not examined.
