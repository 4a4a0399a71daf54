# Hashes no longer rest on protobuf's encoder

**Problem.** IDs and signatures covered `message.toByteArray()`, taken after parsing. Protobuf says that its encoding is not canonical, and may change between versions.
One such change would have voided every stored charter, certificate, job and result, and split honest voters. None has happened, so this was found by reading.

| Option | Verdict |
|---|---|
| Hash the bytes as they were received | Every signed body would become a `bytes` field, in about twenty messages and all their users. Graphs and outcomes are made anew by each voter, so they need a canonical form anyway |
| Check the library's bytes, and rewrite them if they are not canonical | Fast, but the rewriting would never run, and must repeat protobuf's rules for merging |
| **Write the bytes from the fields' values** | chosen: `model/Canonical`, 130 lines, with one path |

It writes what protobuf 4.36 does, so nothing stored changes. `Hasher.add(Message)` uses it, and so do the two places where an encoded message becomes part of a task or an outcome: tiles and tuples.
Publications, relayed frames, additions and input pages are signed or hashed as the bytes that travel, and needed nothing.

One thing differs: unknown fields are never hashed. They were dropped on receipt already, but not when a message came from a file or a worker.

**Cost.** It reads fields by reflection. Hashing a graph of 1,000 vertices took, as the best of 1,500 rounds on a busy machine:

| Body of each task | Library | `Canonical` |
|---|---|---|
| 40 bytes | 0.07 µs a vertex | 0.65 µs |
| 4,000 bytes | 3.5 µs | 4.5 µs |

**Tests.** `CanonicalTest` gives one hash for seven encodings of a message, and compares 10,000 random messages with protobuf 4.36. `UpgradeTest` verifies what three releases stored.
