# Hashes no longer rest on protobuf's encoder

**Problem.** IDs and signatures covered `message.toByteArray()`, taken after parsing. Protobuf says that its encoding is not canonical, and may change between versions.
One such change would have voided every stored charter, certificate, job and result, and split honest voters. None has happened, so this was found by reading.

| Option | Verdict |
|---|---|
| Hash the bytes as they were received | Every signed body would become a `bytes` field, in about twenty messages and all their users. Graphs and outcomes are made anew by each voter, so they need a canonical form anyway |
| Rewrite the library's bytes if they are not canonical | Fast, but the rewriting must repeat protobuf's rules for merging |
| Always write the bytes from the fields' values | built first: `model/Canonical`, 130 lines, with one path. Too slow on a peer, as shown below |
| **Check the library's bytes in one pass, and write them from the fields' values if they fail** | chosen. `CanonicalCheck` only says yes or no, so it needs no rules for merging |

It writes what protobuf 4.36 does, so nothing stored changes. `Hasher.add(Message)` uses it, and so do the two places where an encoded message becomes part of a task or an outcome: tiles and tuples.
Publications, relayed frames, additions and input pages are signed or hashed as the bytes that travel, and needed nothing.

One thing differs: unknown fields are never hashed. They were dropped on receipt already, but not when a message came from a file or a worker.

**Cost.** Writing reads the fields by reflection. Hashing a graph of 1,000 vertices took, as the best of 1,500 rounds on a busy machine:

| Body of each task | Library | `Canonical` |
|---|---|---|
| 40 bytes | 0.07 µs a vertex | 0.65 µs |
| 4,000 bytes | 3.5 µs | 4.5 µs |

**That figure misled.** It had the optimising compiler, which a peer leaves off. For a graph of 32,000 vertices, the best of 30 rounds in µs of CPU for each vertex was:

| Compiler | Library | From the fields | Library and check |
|---|---|---|---|
| both | 0.11 | 0.91 | 0.15 |
| the first only, as on a peer | 0.12 | 7.25 | 0.23 |

A job with one step of 16,000 slots then never ended on three peers of an overloaded machine. Its graph is hashed for every claim, vote and fact. In a flight recording that took 37% of the peers' own threads.
Holders fell silent, lost their loans, and started again. The first guesses were the bound on workers, the shared rewriter, and the items that voters keep, and the profile showed none of them.

With the check it takes 10%. The same job with 8,000 slots, on three grids that shared that machine, took these seconds:

| 0.5.0 | From the fields | With the check |
|---|---|---|
| 49, 35, 39 | 73, 149, 114 | 51, 35, 53 |

With 16,000 slots the work still changes hands at such a load, as [it does in 0.5.0](limits-of-waiting.md). Two runs ended after 264 and 290 s, and 0.5.0 beside them after 257 and 241 s.
One gave the value, and the other three met the limit on small waiting values.

**Tests.** `CanonicalTest` gives one hash for seven encodings of a message, and compares both ways with protobuf 4.36 on 10,000 random messages. The check and the writer must agree on 100,000 spoilt encodings. `UpgradeTest` verifies what three releases stored.
