# Long waits for work, and offers to strangers

**Problem.** An idle peer must get ready work within 2 s. The worst wait in `fleet` was 5.4 s at 200 peers and 6.0 s at 10,000, and none had been traced.
While a large grid filled, offers to idle peers were also the largest cause of look-ups, and so of dials at steady peers.

**Measure.** A throwaway probe kept each peer's last seconds of messages, and printed those of both partners when the meter saw a long wait. It also counted dials and look-ups by the message that caused them.
The meter was not changed. All figures are simulated, and from single runs with seed 1 unless another is named.

## What the traces showed

| Cause | Where | Cure |
|---|---|---|
| A young job's tasks wait a second for warm peers, but were offered to strangers all the same. Each refusal held a thief's core for a round trip, and used up the lender's ration of requests | Most waits over 2 s while 10,000 peers filled | Strangers get no offer until they may have the task. In a test on 100 peers, refusals fell from 1,079 to 10 |
| A thief tried one stale offer after another, and passed up twenty meanwhile. One answer could take half a second, if it needed a dial | The same waits | After 0.4 s of that, it asks up to three lenders at a time. [One liar could starve it](bugs/silent-lender-starves-a-thief.md) too |
| A laptop that woke [gave back every task that had been begun](bugs/woken-peer-gives-begun-tasks-back.md), until its list had caught up | 2.4 s at 1,000 peers, seed 62, and over 2 s at 10,000 | After a sleep of under an hour, its old list will do |
| A peer with a new address gets offers through its board, and looked each lender up before it answered. That took 0.3 to 0.6 s | 1.8 s at 10,000 | It answers through that board |
| The second that a young job waits for warm peers left too little for the search | About twenty waits of 1.7 to 2.0 s at 10,000 | 0.6 s on a grid of over 64 peers |
| A new host heard nothing from its boards for over a second. Its line was probably full of code that it served | 2.7 s at 10,000 | None. The cause is a guess |
| **[A liar had honest peers barred](bugs/slander-keeps-a-peer-from-work.md)** from the jobs that had tasks | The 5.4 s at 200 peers, seed 70312. 26 of 28 traced peers at 1,000, seed 62, whose worst wait was 8.6 s | Side loans |

| Worst wait while the grid fills, s | 5,000 peers | 10,000 |
|---|---|---|
| Before | | 6.0 |
| [Handshakes off the thread](handshakes.md) | | 2.7 |
| And the first two cures, with the changes to offers below | 3.4 | 2.7 and 3.1 |
| And the next three | 1.7 | not run |

Other changes landed between these runs. The worst wait is one peer's, so it shows little until the last cause of its size has gone. The cures were not measured apart at this size.

## Offers

A name was listed at nine boards, three levels in each of three trees. Each gave it out every 0.3 s, and each offer cost a look-up over a new link.

| 600 peers, the 15 s in which they fill. Each row adds one change | Offers to named peers, a peer-minute | Taken up | Look-ups for offers | Worst wait, s |
|---|---|---|---|---|
| Before | 53 | 16.5 | 32 | 1.4 |
| A board relays the offers to its own peers | 58 | 18.0 | 23 | 1.1 |
| Higher boards leave a name to a lower one that wants names, for 0.6 s | 40 | 15.9 | 13 | 1.3 |
| A thief asks up to three lenders | 40 | 15.7 | 13 | 1.0 |
| No offers that would be refused | 39 | 15.0 | 13 | 1.2 |

Goodput in those seconds was 0.335 to 0.344 in all five. The worst waits differ by no more than chance would give, so only a larger grid can judge the last two rows.

**The board as a relay.** It has links to both ends, so the offer and its answer need no dial. The hint serves only in place of a look-up. If the exchange lasts over 2 s, the thief is looked up after all, so that a loan does not hang on a board.
A board that drops the offers is no worse than one that gives false names.

**Names are left to a lower board only once,** since its tasks may be made up. Liars at all three of a peer's boards delay it by 0.6 s.

| Not built | Why |
|---|---|
| Every offer as an introduction by the board | The thief answers with a watch, which needs the dial again, and two more trips |
| Every answer goes back by the relay that brought the question | Any peer that has one old envelope could then draw that pair's messages to itself |

## A cut

At 10,000 peers, a cut had filled 290 of 490 steady threads. I expected to need a back-off on look-ups. But most of that load was the state feeding itself, and it went with the cost of a handshake:

| Steady threads, by 15 s of the cut | Busy | Full |
|---|---|---|
| Before, cut at 105 s | 82%, 80%, 80% | 218, 293, 303 |
| With handshakes off the thread and offers through boards, cut at 40 s | 44%, 32%, 21% | none |

Half the dials that were left were detours. A message for a steady peer across the cut dialled each of its two relays, only to bounce. So a peer whose detours keep failing now dials relays for them once in 5 s.

| 10,000 peers, two spans of 15 s early in the cut | Dials a second at a steady peer | Of those, as a relay | Busy |
|---|---|---|---|
| Before | 101, 47 | 46, 20 | 36%, 22% |
| With the ration | 80, 33 | 29, 6 | 33%, 22% |

Goodput was 0.35 in both. The price is that a peer behind a firewall may be reached 5 s later during a cut. At 600 peers the ration showed nothing, since most links were open.

**What is left** at a steady peer of 10,000 that is calm: the census takes 65 ms a second, and deposits 20. Two thirds of its 25 dials a second are for homes and for look-ups. Those follow the peers that it serves, and not the grid.

## The last of eleven long tasks

On real peers, the audit's `needle` had twice seen one peer wait 4.5 s. **That was not reproduced,** in 15 such jobs on twelve real peers that shared three cores, nor in 84 simulated ones.
But the twelfth peer, which has no task, got a backup after 3.4 to 5.5 s in twelve of the real ones. So the "timer" is most likely the deadline for a backup, and the fault would be a holder that neither starts its loan nor gives it back. Those runs had none of the audit's earlier faults.
