# Keeping laptops out of the list

**Problem.** Every sleep, waking and new address reached every peer. On the idle [fleet](fleet-baseline.md) at 3,000 peers the median volunteer moved 577 MiB a day,
against a target of 150, and half of the steady ones were on course for their caps with no job running. A third of a laptop's bytes were handshakes: its neighbours kept going to sleep.

## Options

| Option | Verdict |
|---|---|
| Slower beats, and news in batches | Every change still reaches everyone |
| List everyone, without saying who is awake | A draw would need no message. But 5% an hour join, which is 36,000 entries a day at 30,000 peers, and grows with the grid. Each peer would hold 30 MB. Ruled out by arithmetic |
| A distributed hash table | Several dials for each look-up, where work must be found in 2 s. Most laptops cannot be dialled at all |
| Samples that peers swap by gossip | A liar names only liars, and a sample finds nobody by name |
| **List the steady peers, and register the rest with four of them** | Chosen. A look-up is one hop, since everyone has the list |

**Why four registrars.** Messages name a peer by its machine's key, so a look-up must follow from that. But a member can make any number of such keys, so a draw must not.
Draws go by the member's key, which the operator made. Each has a pair, so that one liar or one crash hides nobody.

**Why a whole segment.** "Name a peer near this point" lets a registrar pick. "Name all between you and the one before" does not, since each entry shows where it belongs.
In `UnlistedTest`, liars who are 1.8% of the grid and 12% of the list answer no such query, and get between 1.3 and 2.6% of the draws.
A peer draws nobody until six segments have come, or its first draws would all fall on the list.

**One mechanism for every grid.** Casual peers are listed while the list has under 192 live peers. So a small grid is as it was, and one with no steady peers has casual registrars.

## What it gains

`quarry lab sim fleet --without jobs`, one seed each, MiB a day at the median. The runs of 3,000 took `--duration 4m`, and that of 30,000 `--duration 2m --without bell`.

| | 3,000, before | 3,000, after | 30,000, after |
|---|---|---|---|
| Laptops sleep and wake: a volunteer | 577 | 22 | 17 |
| The same, a steady volunteer | 4,597 | 445 | 437 |
| Machines also leave and join, with a bell at 3,000: a volunteer | 923 | 23 | 24 |
| The same, a steady volunteer | 7,177 | 432 | 673 |
| The same, the busiest steady one | 12,182 | 1,018 | 3,876 |

**What still grows** is the churn of the steady peers themselves: 7 of a laptop's 24 MiB, and about 200 of a steady one's 673. By arithmetic that would be 40 and 1,100 at 100,000, which was not run.
So an idle peer's load there is not within a fifth of that at 30,000, though a working one's should be. One replaced machine made about six changes, since those that it relayed for announced themselves again.
A steady peer now keeps quiet about changing one relay of two. That gain was not measured.

## What it costs

At 1,000 peers under load (`--duration 3m --without code,inputs,drain`), goodput was 0.467 against 0.465. The wait for work rose from 1.6 to 2.2 s at p99, and from 2.9 to 4.1 s at worst.
A first message then took a dial to a registrar and another to a relay. [The registrars are now the relays](relays-within-capacity.md), which spares one.

The size of the grid is now an estimate. With 6,940 awake, 98% of peers put it between 6,260 and 7,590. In a cut, the smaller side's laptops find no registrar until it buries the other side's.
With 6,000 idle peers and the largest campus cut off, that took 45 to 60 s, and 86 casual peers enlisted. The wait grows with the list. Fifteen seconds after the healing the
watched list was whole and the estimate 46% too high, since peers were registered on both sides. After thirty it was right.

## What went wrong

- **The first version collapsed at 2,000 peers under load,** and runs of 1,000 had hidden that. An arc was fetched whole, with no budget. A crew that found nobody on a cold arc widened it at once.
  So each peer asked most registrars, each over a new link: 31 queries a second for each peer, and 182,000 events queued at the steady ones. Now an arc costs only the segments that the draw needs, and a peer
  fetches one in 4 s after a burst of 16. That gave 5 a second and 4,000 events. I had counted the bytes of a query, and not its handshake, or the callers.
- A beat to a registrar did not say which entry it renewed. One lost announcement would have left an old address there for good. It now carries the entry's fingerprint.
- The estimate was rounded to the nearest on the wire, so it never fell to nought in a grid that had shrunk.
- When 8,000 peers start in one instant, their handshakes stall the registrars, and 39 verdicts were passed on live peers in the first seconds. All were answered.
