# Sending a credential once

**Problem.** A vote takes about 400 bytes, of which its signer's credential is over half, and each loan and check carries
the job's submission. A link sees the same few again and again.

| Option | Why not, or why |
|---|---|
| Name them by hash in the protocols' messages | Every protocol would need "I lack that one", and a fact would no longer verify by itself |
| Strip them by reflection, and hand the receiver one parsed object | Not built. It rebuilds each enclosing message on both sides, to save a parse of 220 bytes |
| **Cut them out of the encoded frame, and name them by number** | Chosen. The sender walks the bytes by the schema, and the receiver only splices |

CPU time of both ends for a message, by `scripts/bench-network` with a peer's JVM flags; medians of four runs on a busy machine:

| Message | Whole | Abridged |
|---|---|---|
| two votes, in bursts | 13.8 µs | 15.7 µs |
| ten votes, in bursts | 38.4 µs | 41.1 µs |

It was meant to save CPU time, and it does not: native TLS on loopback costs less for those bytes than finding them does. It adds
2 to 3 µs, where a message that is sent by itself costs about 100. The first version looked entries up by all their bytes, and
added 4 and 20 µs. Now the key is the last eight, which are of a signature.

On `Tree binary 2048 50` with 8 peers and the work core of release 0.1.0, it spared 1.8 MB of 24.0. Snapshots were most of the rest, and
are opaque bytes. Frames over 16 KB and relayed messages are not abridged either: the first may be skipped or overtaken, and
the second are signed as bytes.
