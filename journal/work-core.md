# Rebuilding the work core

The last commit of the old design is `58837e2`. The new one came in with `3ab4438`.

## The problem

The old core was sound, and collapsed on data. On 8 one-slot peers, `Lcs 30 4000` took 50 s, moved 489 MB and grew a peer to 385 MB.
A tree of 2,048 leaves of 50 ms, whose values are 8 bytes, moved 25 MB, mostly snapshots sent again. Three mechanisms (plans, reductions
and shortcuts) each worked out what a task comes to from partial results. A rule in comments kept them from signing on a hint.

## What was chosen

- **A step is flat.** It reports an outcome or one graph, and names where it was cut. A checker repeats the cut, so cuts may follow the clock.
- **One derivation.** `Derivation` takes steps and facts, and gives an outcome or the graph that is left. The host and the checker run the same code.
  Folding a finished subtree, shortening a chain of rounds and checking a batch are all this one operation.
- **Evidence has types.** `Hinted` is not `Sound`, and only `Sound` (`Own` or `Certified`) can enter a derivation. No code can sign on a hint.
- **Nodes are keyed by task ID.** A task that comes back to its lender finds its own node. Loans to oneself, which had their own states, need none.
- **Layers.** `graph` knows nothing of peers, `placement` gives each node a place, and `loans`, `homes` and `checks` each speak one protocol.

| 8 peers on 8 cores, single runs | Old | New |
|---|---|---|
| `Tree binary 2048 50`: time; peers' own CPU; bytes | 37.4 s; 21.7 s; 25.4 MB | 35.6 s; 15.9 s; 3.8 MB |
| `Lcs 30 4000`: time; bytes; largest peer | 50.1 s; 489 MB; 385 MB | 16.1 s; 78 MB; 166 MB |
| `Funnel 30 5000 1` | 10.6 s | 9.2 s |
| `Wave 30 20 0` | 11.0 s | 9.3 s |

Timed in turn with release 0.1.0 on 16 cores, `real` rose from 0.28 to 0.40, and `campus-baseline` **fell from 0.405 to 0.384**. There the repeated work
went from 0.7% to 1.5%, and steps waited more for their cores (1.18 against 1.13), which points at messages and hand-overs. [The causes](waking-and-warming.md) were found later.

## Rejected on paper

- **Rewriting the graph as a step.** Each finished child would have made a new task to hash, run and check: quadratic in a wide join.
- **Conditional facts** ("this outcome, if those children's are right"), so that all levels are checked side by side. Each reader would have to
  verify a bundle, and a ledger's entries would no longer stand alone. Without them certificates climb level by level, at about 55 ms a level
  across sites. That is the largest fixed cost left in a short job.

## Longer steps for older jobs

A step costs a few messages and two signatures, whatever its length. So a job's steps and batches stretch up to four times as it stays at a peer.
Simulated, `BINARY 8192 50` on 16 peers went from 20.3 MB to 12.3 MB before compression, in 53.8 s against an ideal of 51.2.
Searches do not stretch, since a proof that needs any of a step needs all of it.

## Wrong guesses

- That signatures were the peers' cost. They are 4% to 5% of the peer's thread. The rest is about 0.3 ms a message at each end, spread over TLS, parsing,
  system calls and cold code; no method has over 5%. Peers take 4% to 5% of the cores on trees, and the target of 2% is missed.
- That a cheap step is cheap to spread. In `real-calm` on 8 peers, steps took 622 s, peers' threads 94 s and workers' compilers 84 s. Every job is
  compiled anew in every worker that it reaches. Keeping a small job on few workers is the next thing to try.
- That a hint's speed shows a guess. A successor answers in 24 ms with 25 s of inherited work, and one audit then checked all of it: 19% of a search.
  A hint is now timed from when its task was first lent.

## Not explained

- In one run across sites, of a build from before `b688865`, a turncoat told 3,141 lies and was never shunned. No answer was wrong. On `ee6828f` the same
  scenario shunned it after 154.
