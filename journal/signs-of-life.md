# Fewer signs of life, and ledgers by name

**The problem.** In `fleet` at 1,000 peers, 234 of 843 peers were on course for their cap on traffic, and the median moved 2,485 MiB a day. The aims are 0.5% and 500.
[Tuning](fleet-traffic.md) had given a sixth, so the plan was to remove whole kinds of periodic message, and halve them all.
**Three items went, which were 5 to 12% of the frames. Both aims are still missed, and small real grids gain nothing.**

All figures are simulated at f = 1, unless they say otherwise. Frames count both directions, at the mean peer.

## Who is capped

Seed 61, with ten minutes of load. A peer is on course for its cap at 4,500 MiB a day. The last two columns are of `e6bbb80e`, which has the first change below and others, with jobs that have no inputs and hardly any code.

| | Peers | Before: capped | Median, MiB a day | With no files: capped | Median | What fills it |
|---|---|---|---|---|---|---|
| Steady | 37 | 37 | 9,815 | 35 | 6,611 | Ledgers and kept items, 5,750. The census, 860. Handshakes, 720 |
| Desktops | 279 | 129 | 4,130 | 5 | 2,305 | Those with an address relay for the others |
| Laptops | 515 | 68 | 2,042 | 2 | 1,068 | Code and inputs |

So code and inputs cap the desktops and laptops, and ledgers cap the steady peers. **Periodic messages cap nobody.**

| Before, on that seed | Frames a second | MiB a day |
|---|---|---|
| Links' signals, nearly all pings and pongs | 18.9 | 49 |
| The census and the boards | 12.2 | 126 |
| Loans' renewals and reports | 8.1 | 158 |
| Members' beats | 4.4 | 25 |
| Ways, loads and receipts of relays | 4.2 | 47 |
| Ledgers: deposits, endings and readings | 3.6 | 753 |
| Checks' requests and verdicts | 6.0 | 469 |
| Code and inputs | 5.3 | 1,744 |
| All | 98.6 | 4,411 |

## What was changed

400 peers with three minutes of load, on the seeds 21, 22 and 23. The three changes ran together, and each touches only its own row.

| | Before | After |
|---|---|---|
| 1. Pings and pongs a second | 10.7; 12.2; 10.5 | 5.7; 6.7; 5.7 |
| 2. Checkers' signs of life a second, without the relays' part | 1.47; 1.59; 1.48 | 0.84; 0.96; 1.08 |
| 3. Deposits, MiB a day | 230; 380; 301 | 202; 310; 240 |
| All frames a second | 81; 87; 79 | 76; 83; 70 |
| Events a peer-second | 61; 65; 60 | 58; 63; 53 |
| Goodput while full | 0.470; 0.469; 0.465 | 0.475; 0.462; 0.467 |
| Median, MiB a day | 1,647; 2,242; 2,433 | 1,607; 3,153; 1,902 |
| Capped peers | 68; 101; 99 | 69; 140; 98 |

The last two rows follow which files were fetched in the window, and show no gain.

**1. A frame asks for its own sign of life.** A frame with no answer was followed by a ping and a pong, on each leg of its way. Now it carries the question, and the reader sends a pong only if it has sent nothing by its second tick.
Alone, on 700 peers, signals fell from 17.2 to 9.1 frames. The same frames await a sign as before, and a link still breaks after eight ticks.
It is suspect after 3 s. That was 2 to 3 s by the phase of the tick, so the longest time is the same, and the mean is up to half a second later.

**2. A checker's first sign comes when its host needs it.** The host waits for twice the batch's time in any case, so a sign at 2 s told it nothing. Signs are still at most 5 s apart, and the host's deadlines are unchanged.

**3. A new holder names the facts that it has inherited.** It used to send them to the three homes that had them already. Deposits of over twelve facts were 27 to 29% of the deposits' bytes.
The home copies each named fact, so an earlier holder cannot take it back. The name is a hash of the whole fact, so a forgery does not pass for it. A home asks for what it lacks, which happened in under one deposit in a thousand.
Leaving those facts out would have been simpler. But the new ledger would then rest on other writers', which they can empty and which homes drop first.

**Real peers.** `lab run real-calm --peers 8 --duration 20s --tasks wait`, on three cores of a busy machine, with the three changes off and on in turn. No job was wrong or lost.

| Seeds 31, 32 and 33 | Off | On |
|---|---|---|
| Frames that a peer sends in a second | 144; 153; 150 | 146; 145; 145 |
| The same, less the messages that it gets | 2.6; 2.6; 2.5 | 2.5; 2.6; 2.5 |
| Its thread, ms a second | 119; 125; 117 | 120; 119; 119 |

There is no gain. Eight peers keep all their links busy, and their jobs are young.

## What failed

| Idea | Result |
|---|---|
| The reader gives its sign at its first tick, which needs no change to when a link is suspect | 12.8 frames against 11.4 before, on 300 peers. Many answers come in the second second |
| And a late answer awaits no sign itself | 9.8, with the next row. A dead peer would be noticed a frame later, so it was dropped |
| An answer goes by the relay through which the question came | Signals 9.0 against 9.1, and receipts 0.80 against 0.86, on 700 peers. Not kept |
| One envelope for all that an event sends to one peer | Not built. Only 8% of messages follow another to the same peer within 2 ms, and real peers already put those into one write |
| Any frame counts as a beat | Not built. A beat could then be two periods away, so a death would be noticed later, or live peers be suspected |

**A wrong guess:** that half the messages would mean half the simulator's time. In a profile of 700 peers, members had 2%, the census about 5%, renewals and their answers 5%, and links' ticks 1.5%. `Work.settle` had 30%, and no method had over 2.2% of its own.

## What stands in the way

- **Relays.** A fifth of all bytes are passed on, by the fifth of the peers that have an address. By arithmetic that is about 3,500 MiB a day for each of those, or three quarters of the cap. Two peers behind NAT would need a direct link.
- **Homes.** One peer in twenty stores every fact three times. A leaf's fact has 850 bytes, of which its value has 11, and its two credentials 470. Naming credentials across links would need a way to ask for one that is unknown.
- **The rest is flat.** The frames that are left set the times in which a loan is taken back, a board is replaced and a death is noticed. With no files at all the median is still 1,275 MiB a day.
