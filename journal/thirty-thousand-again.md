# The fleet at 5,000, 10,000 and 30,000 peers, again

**The question for a borrowed machine.** What fills the threads of keepers and steady peers at 10,000 peers, before and after [hosts were taken off the keepers](thirty-thousand.md#ending-the-congestion)? And do 5,000, 10,000 and 30,000 peers then drain with every promise kept?
Smaller grids do not congest, and the development machine's cores are shared, while every thread of the simulator waits for the slowest. Machines of 8 cores ran 1,000 peers, whose drains smaller grids do not show.

**The answer: the congestion is gone at 10,000, and the drain is now what stands in the way.** Every figure is from one simulated run. [Scale](../docs/scale.md#the-fleet-simulated) has the last ones.

## Each step at 10,000 peers

Seed 1. The first row's cut began at 105 s, and the others' at 45 s. Each row has the changes of the rows above it, and smaller ones. The entries that are linked measure them alone, on smaller grids.

| Code | A keeper's thread: calm | In the cut | After the healing | Full steady threads in the cut, of 488 |
|---|---|---|---|---|
| `597da343` | 48 to 72% | 100%, with a lag of 12 s | stopped before it | 303 |
| With [clerks](clerks.md) and [handshakes on their own thread](handshakes.md), `42607a04` | 40 to 44% | 41 to 63% | **100%,** from readers of inputs | 3 |
| With [depots](depots.md) and [bundles](what-a-job-costs-its-keepers.md), `e6bbb80e` | 38 to 44% | 37 to 52% | 52%; stopped 35 s after it | 5 |
| With fewer copies of inputs, paced passes and [rationed detours](waits-for-work.md), `b8a17bf2` | 24 to 27% | 27 to 40% | 30 to 35% | 2 |

From the second row on, the simulator charges the peer's thread 0.4 ms for a handshake, and not 2 ms. That follows a measurement of real peers.

**I expected the keepers alone to be the limit.** But the cut also filled 303 steady peers, each with 120 to 160 dials a second. They were relays and registrars, tried one after another for peers that could not be reached.

**In the first row, a calm keeper's 530 ms a second** were 130 of handshakes, mostly for notices, 130 of copying inputs, 45 of notices, 45 of links' signals, 30 of questions about jobs and 25 of roots' loans.

## 30,000 peers

At `03330083`, all 200 jobs were open after 19 s, and goodput was 0.42 after 34 s. The worst wait was 1.8 s. The last such run had 0.21 and 15 s there.

| Up to | A keeper's thread | Its largest items, in ms a second | A steady peer's thread |
|---|---|---|---|
| 19 s | 79%; two were full, with a lag of 2.7 s | warrants 242, roots' loans 68, handshakes 43 | 31% |
| 34 s | 50% | warrants 89, roots' loans 69, clerks 54, inputs 52 | 27% |

Warrants come from keepers that hold young roots, or sponsor their holders. They fall to a third or less once the jobs have spread.

**It was stopped there.** The machine's host took a fifth of its time, and the next 15 s had not ended after six minutes. Before that, a simulated second took 7 s on 32 cores.
So ten minutes of load and as long a drain need over two hours. 10,000 peers keep up to 14 GB alive under load, and 30 GB in the drain, so 30,000 need well over 64 GB.

## Where the time goes

`fleet` on 1,000 peers, with seed 61 and ten minutes of load. The limit is the load's 600 s, and the minute by which jobs may outlast it.

| | `597da343` | `1cc164d7` |
|---|---|---|
| **Seconds; the limit** | **1,230; 660** | **1,069; 660** |
| Of the eight jobs that were open at the load's end: half had ended; all but one; all | 850; 1,060; 1,230 | 760; 955; 1,069 |
| *Of the cores' time under load, %* | | |
| First runs and checks | 91.7 | 87.7 |
| Repeated and abandoned runs | 6.1 | 6.6 |
| Loading code and fetching | 0.9 | 1.1 |
| Without work | 0.8 | 4.6 |
| Repeated work with the drain, % | 22.3 | 10.8 |
| Worst wait for work, s | 12.6 | 3.5 |

The machines are busy under load, and the loss is the tail. [The last jobs](repeated-work.md#what-is-left) go in rounds, or are repaired after convictions.
The seed was used while those changes were made. Of three others, one repeated 20% of its work.

## The cheap reproduction

`fleet-magnified` has a small fleet's keepers bear the load of a large one. It scales what they do beyond their idle work, so it needs no list of which messages come from hosts.

| A keeper's thread, as if of 10,000 peers | Calm | In the cut |
|---|---|---|
| The old protocols: true; magnified | 48 to 72%; 55% | full; full |
| The new ones: true; magnified | 24 to 27%; 27% | 27 to 40%; 34 to 48% |

My first form also scaled members' messages, the search for work and the clerks' bundles. That matched the old protocols, and filled the keepers under the new ones, which the true grid does not.
Those three are now left out, so **the scenario cannot see a growth in them.** It also has too few jobs for keepers' bundles, and overstates 30,000 peers by an unknown part.

## What stands in the way

- **The drain of a large grid.** [Half of the jobs were open](bugs/large-drain-does-not-end.md) after eight minutes, when the simulator ran out of memory. Keepers are mostly under half busy then, so it is no congestion. I suspect that an idle grid spreads each job over thousands of peers, so that it meets liar after liar, and each brings a roll call and a repair. That was not traced.
- **Keepers pass on envelopes,** although they are excused from duty: 80 to 100 ms a second in that drain, which is their largest item.
- **Traffic.** [Periodic messages](signs-of-life.md) are a tenth of the bytes. Code and inputs are most, and depots moved the inputs from the keepers to steady volunteers.
- **[A cut](splits.md)** has both sides run the same tasks.
- **The simulator** spends a fifth to a third of its time in the scan that ends each event. A recall's passes were another tenth in a drain, and are now a twentieth.
