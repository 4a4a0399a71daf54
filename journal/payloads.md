# Moving payloads

**Problem.** Tasks carried their data inline, so a captured array of 3 MB was copied into every range, check request and snapshot.
Large parts now travel by hash. That needs a store and a transfer that is quick for 32 KB on a critical path and for 256 MB, in a
peer whose young generation is 4 MB and which has no optimising compiler.

## Decisions

| Question | Chosen | Other options |
|---|---|---|
| The name | the hash of the chunks' hashes, chunks of 256 KiB | A flat SHA-256 can be checked only at the end, so a liar among four sources could not be told from the others. The blobs' 1 MiB holds up a small message four times as long, and makes a 3 MB capture too few chunks to pass on while it comes |
| The store | a file for each payload | A file for each chunk needs reference counts and a thousand syncs for one value. The database is read on the peer's thread, and syncs every write |
| Torn files | the lasting name is given after the sync | Checking every file at the start takes seconds for each GB. Checking only at first use would have the core count a torn file as present. That check is kept too, against rot |
| One transfer for blobs and payloads | windows by source, over all downloads | The old windows were by download. A join of 5,000 small values would have opened 5,000 of them on one source |

A peer that is asked for a chunk which it is about to get keeps the request and answers when the chunk comes. In the simulator,
32 peers that know one holder of 3 MB, on uplinks of 6 MB/s, all have it after 2.2 s; the holder alone would take 16 s. It sends
10 MB, and all send 127 MB where 96 are needed, because overdue requests are answered too. 64 MB from four holders takes 2.73 s,
where the uplinks allow 2.68.

## Speed on real processes

`scripts/bench-payloads`: nine peers with a peer's JVM flags on loopback, on a 32-core VM that other work kept at the load given.
Each row is one run. The heap is the sender's and the receiver's after about 600 MB, with no trimming.

| Step | Load | Stored | 256 MB fetched | Receiver's CPU for it | Heap |
|---|---|---|---|---|---|
| the JDK's SHA-256, windows of 4 MB | 13 | 118 MB/s | 190 MB/s | 3.8 s | 463 and 998 MB |
| BoringSSL's SHA-256, windows of 1.25 MB | 32 | 1,115 MB/s | 258 MB/s | 1.3 s | 342 and 521 MB |
| bytes wait outside the heap | 54 | 1,038 MB/s | 142 MB/s | 1.5 s | 223 and 152 MB |

In the last state a payload of 32 KB took 3.5 ms at the median, and 8 ms beside a fetch of 256 MB; 2 MB took 21 ms; and 3 MB reached eight peers
in 0.1 s, or 0.24 s in processes that had moved nothing yet (load 46). No run had an idle machine. On a grid of eight, after jobs that left about 150 MB of
payloads on each, no peer had used over 185 MB of memory.

**Hashing.** Without the optimising compiler the JDK hashes 150 MB/s, and with it 1,600. A compiler directive that lets it
compile only the digest also gave 1,600, but needs a file at launch and sends all other code through the profiling tier. Netty's
BoringSSL exports no digest. Conscrypt does, for the same five platforms, at 7 MB in the archive. Loading it held up the first 3 MB
capture by 0.6 s, so it now loads in the background once a peer has hashed 8 MB.

**The wrong guess** was that chunks of 256 KiB keep the heap small because each dies soon. The survivor space is smaller than one
window, so whatever waited in a queue was promoted, and the serial collector grows its old generation before it looks there.

**Two limits in the transport** would have bitten. Packets were limited to 10,000 a second for each member, which is 160 MB/s, and the
limit stops reading the link, heartbeats included. A part of a large frame now counts a tenth. And a 32 KB answer queued behind
every chunk; frames over 128 KiB now go last.

## What went wrong
- A source that said "I lack it" to a window of two was asked again at once, since a failure counted only when nothing else was pending.
- Remembering a source as slow gave it 13 s for its next request, during which a newly named good source stood idle.
