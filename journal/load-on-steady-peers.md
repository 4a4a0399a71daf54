# The load on steady peers

**Problem.** The loaded `fleet` [collapsed at 10,000 and 30,000 peers](cost-0.4.md). Nearly every steady peer's thread was full, and their queues only grew.

All figures are simulated, with seed 1 and no inputs. A throwaway probe counted frames by kind, and each dial by the message that caused it.
A run with one researcher for 150 peers has the shares and crews of 30,000 peers at a thirtieth of the cost, and is called *scaled* below. It has too few steady peers to show the cap on links or the load on keepers.

## Why it collapsed

Each steady peer serves about 17 others at any size, so at first sight nothing grows. But a peer dialled 340 times a minute while the grid filled, mostly a random steady peer for one question.
At 3,000 peers many of those found a link open, and at 10,000 few can. Past 768 links, each new one displaced the idlest. By reading, that is a laptop's link to its relay, which is used every 4 s.
Envelopes then bounce, senders look the laptop up again, and the laptop dials again. The 234 bounces a second of the earlier run fit that. Three more loads did grow with the grid:

- **Each conviction cost a steady peer about 100 frames,** and convictions are 2% of the grid.
- **An orphan asked a whole committee whether its job had ended,** and a dozen always-on machines have three seats in every committee.
- **So did each peer that passed a specimen,** to say so. Together those two made 5,000 dials a second.

## What changed

| Change | Its own effect |
|---|---|
| The link that goes at the cap is the idlest for its age | Not measured alone |
| "Crowded" goes in one write with the next frame, and an answer awaits no ping | At 3,000: from 366 to 132 signals a second at a steady peer |
| A drawn laptop is not looked up, and one of its relays is its segment's registrar | At 3,000: from 137 to 70 look-ups a minute |
| A host keeps to one arc of a large crew | From 71 segments a minute at 3,000 to about 33 at 10,000 |
| Bulletins are offered together, and unlisted peers pass none on | 36 offers a second for 16 proofs a minute, then 31 for 48 |
| Settled shares are reported every 4 s | Scaled: from 163 to 99 frames a second at a steady peer |
| Lowest boards are told only of unsettled researchers in between | From 121 KB/s at 10,000 to 72 at 30,000, while many were still unsettled |
| A peer at work keeps up to 256 quiet links | Scaled, with a flat 256: from 46 to 30 dials a minute |
| A crew follows a large job's use more closely | Scaled: 30% fewer refusals |
| An orphan asks one keeper | From 5.4 to 1.1 dials a minute |
| A slow board gets fewer reports; a sender avoids a relay that displaces its link at once; a host pauses after three refusals | Not measured apart. With the last two rows, they are the difference between the two runs below |

A board that is slow also gets up to 2 s before its stand-ins are told, which was not measured alone.

**Slower reports have a price.** In `flood-search` on 1,100 peers, a small job started after 2.9 s at worst, against 1.0, until a new researcher was reported at once.
The least share after 20 s is 0.80 to 0.83, against 0.88, though crews changed in those hours too.

## 30,000 peers

The first 40 s of the ten-minute scenario, with its idle time before the first job cut to 40 s. Each run took 20 minutes on 7 cores, and was stopped there, so **no history was checked at this size.**
The run from before played the two-minute scenario, whose liars begin five times as fast.

| After the first job | 10 s | 20 s | 30 s | 40 s |
|---|---|---|---|---|
| Goodput, before | 0.13 | 0.26 | 0.20 | |
| Events queued at steady peers | 584,000 | 3,385,000 | 5,737,000 | |
| Goodput, with the first eight changes | 0.18 | 0.38 | 0.41 | 0.455 |
| Queued | 37,000 | 92,000 | 128,000 | 138,000 |
| **Goodput, with all** | 0.15 | 0.39 | 0.44 | 0.465 |
| Queued | 32,000 | 29,000 | 15,000 | 4,000 |
| A steady thread's busy time: median, ninth decile | 38%, 57% | 39%, 63% | 34%, 58% | 28%, 49% |
| Volunteers with a full thread, of 1,490 steady ones | 0 | 18 | 14 | 5 |
| An always-on machine's busy time, mean | 74% | 92% | 87% | 82% |

Passes of specimens were half of the always-on machines' handshakes. They are now spread five times as thin, and those machines are [excused](roles-by-capacity.md) from other roles. Neither was run at this size.
The full volunteers are relays of segments in which several crews overlap. 100,000 peers were not run. What still grows is the bytes of proofs and of the list, and the keepers' share of orphans.

## Goodput, waits and repeated work

**Hosts waited for their crews.** A host ran at most four batches a slot ahead of its checks, and a crew's members queue six seconds. A host outside the crew then idled, and being idle it engaged second checkers.
With eight, a scaled run of 600 went from 0.464 to 0.478: held-back cores fell from 3.4% to 0.4%, and abandoned runs from 1.5% to 0.7%. A laptop that sleeps can now take twice as much unchecked work with it.

**Most long waits were of laptops that had just woken.** One that was idle before its sleep had no news for its boards, which had forgotten it. Others were names that a board had given out once in vain, and then put behind all new ones.
Such names now go first for a time, which took a scaled start of 4,000 from 2.9 to 2.2 s at worst. **At 30,000 the worst wait was 4.2 s,** while the grid filled.

**I blamed sleeping laptops for the repeated work, and was wrong.** Of 3.6% in a scaled run of 1,000, about 0.3% was work of peers that had since gone. Fourth and later runs, by panels and specimens, were 1.6%, and withdrawn checks 1%.

One whole run had all the changes: `lab sim fleet --peers 1000 --duration 4m --without inputs,drain`. Nothing was wrong, lost or late.

| | Target | Measured |
|---|---|---|
| Goodput while full | 0.47 | 0.468. It was 0.475 before the bell, and 0.453 in the last minute, which the report counts as back at once |
| Worst wait | 2 s | 3.3 s; 1.6 s at p99 |
| Repeated work | 3% | 3.2% when the load ended. The report says 5.3%, with the cancelling of open jobs |
| The slowest small job in the bell | twice the usual | 18.3 s against 16.5 |
| An idle volunteer's MiB a day | 150 | 17 at the median, and 346 at p99 |
| Peers on course for a cap | none | 591 of 846. Code is four fifths of all bytes |

The [earlier run of 3,000](cost-0.4.md) was repeated, with all else that changed in those hours. Goodput while full went from 0.45 to 0.462, and repeated work, with the cancelling, from 8.6% to 7.9%.
The worst wait was 1.6 s under load and 3.4 s while jobs were cancelled. Nothing was wrong, lost or late.

`chaos-all` now gives some grids the real transport, with a liar as relay and registrar. 45 seeds of about 40 peers and five of 185 broke no promise, once a fault of the simulator's own was mended. One took 725 s after the healing, which was not traced.

## A campus that is cut off

Scaled, at 1,000 peers, goodput fell from 0.49 to 0.39 for the two minutes of the cut, and was 0.44 a minute after it healed. **The target, to be back within a minute of the cut, is missed.** No core idles: both sides do the same subtrees.

| Option | Why it was not built |
|---|---|
| The smaller side stops | It idles the same cores |
| It works from right to left | It knows that it is the smaller only after a minute, and most loans end sooner |
| Each side puts off what it took over, while it has tasks of its own | The most promising. But a peer cannot tell a cut from a bell, after which a job in rounds would wait for nothing |

## What else was tried, or not

- **Homes that follow the holder,** and not the task, would need no dials for deposits, which are a sixth of all. A reader would have to know every earlier holder. Not built.
- **A second hop between steady peers** in place of a dial costs as many bytes as the handshake. Ruled out by arithmetic.
- **Receipts** find a relay that answers pings and drops envelopes. Asking for one in every exchange of over 1.5 s cost a steady peer 77 frames a second, so a sender now asks only after silence, or after 32 envelopes.
  A relay that drops under a quarter is not noticed, and each new sender loses its first messages.
