# Leaving a gateway that passes nothing on

**Problem.** A gateway that took an upload and served none of it to the keepers was waited for 45 s, and then everything was sent again. That delayed 100 MB by 77 s in the simulator.

| Option | Why not, or why |
|---|---|
| The gateway reports finer progress | It tells a slow gateway from a broken one, but a liar reports what it likes |
| Keepers sign each segment, and the client verifies it | It ends false claims, but a liar can still be truly slow. Not built, and the next step |
| **The client leaves whichever gateway stalls, once** | Chosen. It need not know why. If the next stalls too, it is the keepers who are slow |

Leaving must be cheap, since the gateway may be honest. So the client sends only four segments until the first is placed.

| Seconds for 100 MB, in `InputSharesTest` | Seed 24 | 25 | 26 |
|---|---|---|---|
| no liar, as built | 27.4 | 22.7 | 22.8 |
| the gateway withholds, before | about 104 | | |
| the client leaves | 37.7 | 37.2 | 36.0 |
| keepers add the new gateway's sources to a fetch under way | 36.6 | 33.5 | 39.1 |
| keepers answer every gateway that has offered a segment | 33.8 | 33.9 | 35.7 |

The last row mended a bug of its own. A keeper answered only the last to offer a segment, so the gateway that was left could take the answers from the new one.
The aim of under 10 s is met on one seed of three, and a test that is expected to fail has the others.

An upload of 9 MiB still lost 16 s, since the new gateway named the old one as a source on its own word. It now names only holders of chunks that b + 1 peers claim.

**What failed.** The first version allowed 5 s between any two segments, and a lead of two segments and twice what was placed. Honest gaps reach 5.5 s there, so an honest gateway was left and its upload took 39 s.
After the first segment the limit is now 18 s. A liar that claims progress gets that too.

## A resumption

`submit --resume` gave the name, the status and each chunk of code a time limit of its own. They now share the submission's, as those of `--retry` do. This has no test of its own.
The save afterwards keeps its least 3 s: a stranded job is always found slowly, and would otherwise never be resumed.
