# Who keeps jobs in a large grid

**The problem.** Members whom the operator calls always on went first, so the dozen that the manual advises kept every job of a grid of any size. With five of them away at once, 42% of jobs had no quorum.
In [the simulated fleet](fleet-baseline.md) submissions also queued on their lines.

**Why they went first.** Steadiness is a peer's own word, and measuring it would not help, since a liar can really stay on. If all 600 liars of 30,000 did, beside 1,500 honest steady peers, they would be 29% of that tier.

The chances for a committee of eight, by the binomial sum, with 2% liars among the vouched:

| Vouched seats | Liars among the steady | Two liars, who by plotting could give it two ends | Four, who can keep its result from being final | Five, a quorum | All of the dozen are lost |
|---|---|---|---|---|---|
| **8** | any | 1.0% | 0.001% | none to speak of | every job is lost |
| any | 2% | 1.0% | 0.001% | the same | |
| 0 | 29% | 72% | 18% | 5% | nothing happens |
| 3, in 0.4.0 | 29% | 47% | 3.5% | 0.4% | every job has a quorum |

| Other option | Why not |
|---|---|
| Draw from all members, laptops too, so that liars stay at 2% | A seat would change every few minutes, and a bell that takes a sixth would take four of eight from 3% of jobs. Not built |
| Four vouched seats, so that liars never have a quorum | The dozen would again be needed for every end. Not built |
| Leave it to the operator to vouch for more | It works, and the manual says how, but the default would stay a set of servers |
| Switch at a threshold | Peers on either side of it would refuse each other's committees |

**Tried in 0.4.0:** three, reached gradually between four and twelve steady members for each vouched one. That [gave liars seats](bugs/liars-take-seats.md) to spare the dozen.

**Chosen:** eight again. A lost quorum costs time, and two ends cannot be taken back. One that is full says so, and its seat goes to the next in the order.
With nobody vouched for, no rule helps: liars who stay on cannot be told from honest peers who do.

**Two lying keepers.** Two quorums of q among eight share 2q - 8 keepers, so surviving two liars takes q = 6. Then one silent liar and two crashes leave no quorum, which breaks a promise.
Both at once need [more seats](limits-of-one-end.md).
