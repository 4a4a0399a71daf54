# Relays within their capacity

**Problem.** The 5% of steady machines [relayed](relays.md) for the 80% behind NAT, and three quarters of their bytes were others'. They reached their caps in minutes, and their load then fell on the rest.

## Options

| Option | Verdict |
|---|---|
| Draw relays from all who can be dialled | Those are mostly [unlisted](unlisted-peers.md), so a first message would need two look-ups. Each move must reach all who write |
| Announce a capacity, and take only so many peers | One peer's traffic varies a thousandfold with its job, so a count says little |
| A relay says only that it is full | When all are, nobody has anywhere to go, and the first relays keep everything |
| Punch holes through NAT | The only way to spare two laptops of different campuses a relay. Not built: it cannot be tried without real routers |
| **Meet at the announced relay, and move the pairs that write much** | Chosen |

One exchange serves for dialling back, the campus's network and the overflow relay. Each way is dialled in the background, so a false or dead one delays only bulk, by 0.8 s.
A first plan took the overflow relay's address as a hint for later dials. A liar could then have named any laptop as its relay, at an address that never answers.

Load counts all of a machine's traffic, so a busy home sheds its relaying first. A peer moves only to one with under 60% of its relay's load, and at a random time.

## What it gains

`quarry lab sim fleet --peers 600 --duration 3m --without inputs,drain`, one seed. MiB a day, at the pace of the first minutes, when all code is still spreading.

| | Before | After |
|---|---|---|
| Passed on by a steady volunteer, mean | 157,600 | 5,500 |
| By a dedicated machine | 176,700 | 128,600 |
| By a casual desktop | 0 | 9,400 |
| By all together | 4,960,000 | 3,210,000 |
| All traffic of a steady volunteer, median | 215,400 | 52,500 |
| Of a volunteer, median | 18,500 | 19,800 |
| `late` submissions | 19 | 6 |
| `goodput_while_full` | 0.460 | 0.458 |
| The slowest small job in the bell | 7.9 s | 15.1 s |

The three ways were not measured apart. **Most peers are still on course for their caps,** by the code that they fetch and serve. Relays can share a load, but a third of it is all that direct ways remove.
The simulator lets any two peers of a campus dial each other, which many wireless networks do not.

A link now also names the credentials and submissions in an envelope by number. A key for each pair would save about 50 bytes more and both signature operations, and was not built.

Two crowded peers kept their link open by telling each other so. Not counting that as use cut such frames from 16.7 to 11.3 a second for each peer, at 1,000 peers. They are still the commonest frame.

The rules were written twice, for the real transport and the simulated one. They are now in `quarry.core.transport`. A link's own timers are still written twice.
