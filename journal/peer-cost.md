# What a peer's own process costs

**Problem.** Peers took 4 to 5% of the cores on trees, against a target of 2%, and data jobs cost them far more. Unless said otherwise, figures
are single runs of 8 peers on a 32-core virtual machine that other work kept at a load of 50 to 100, so they are CPU times and not elapsed ones.

## Where it goes

A peer that works on a tree gets about 30 messages a second, and each costs 0.7 to 0.9 ms, counting both ends and the timers between. Warm, a
message costs under 0.1 ms. The profile of the peer's thread is flat, and its highest entries are dispatch stubs, which only wait for memory.

| Share of the peer's thread, in a tree | |
|---|---|
| The protocols | 50%, of which signatures are 3% and making lambdas 5% |
| Netty, TLS and the kernel | 35% |
| Parsing and writing messages | 12% |

So the cost is cold caches, and it follows the number of events. No library would remove it. A peer's compiler adds 1.5 to 2.5 s, once.

## What was tried

Peers with different flags ran in one grid, and the CPU time of like events was compared.

| Change | Effect | Kept |
|---|---|---|
| Huge pages for the peer | 4 to 14% less for each event, in seven comparisons of eight | yes |
| Two peers in the rehearsal, so that the archive has the classes for links, loans and checks | a peer had loaded 700 classes from elsewhere; its CPU was not measured apart | yes |
| `C1MaxInlineSize=35` | 10 to 15% less for each event, and 40% more compiling: equal after about 100 s | no |
| The optimising compiler | twice the CPU in the first 80 s | no |
| An AOT cache, which can be written with `-XX:-AOTInvokeDynamicLinking` | 10 to 15% less in the first jobs, nothing later; workers would need an archive of their own | no |
| Keeping cold compiled code | none is flushed anyway | no |
| Huge pages for workers; not inlining the engine's large methods | no clear gain | no |
| Small payloads of one turn going to the disk's thread together; several flushes of a link in one turn | no gain that showed at a load of 180 | no |

## Data jobs

- **Pi's 150 to 230 s were not the peers'.** `benchmarks/jobs` counted the time of ended children as their parent's. Workers had ended: a cancelled
  step that stays in one library call for a second ends its worker, and with it any long step beside it. Now that waits until the call has wasted
  more than the others would lose.
- **Garbage passed for a crowded heap.** The serial collector lets the old generation fill, so a merge of 96 MB found the heap half full, and its
  job was moved to a new second worker on every peer. The gauge now collects first, unless the task itself has filled the heap.
- **Bulk was still promoted,** as parts that waited for the rest of their frame, and as packets that waited in several links at once. Both now
  wait outside the heap. A tree of 128 values of 20 MB now takes a peer to 338 MB; one of 256 had reached 694.
- **[Matrices](tables.md)** were the worst gap in four new jobs.
- **Lcs is bound by its messages.** Its 1,600 tiles of 18 ms cost 69 s in steps and 34 s in peers, and a goodput of 0.33 leaves the peers about 13 s.
  Half of its 27,600 messages fetch payloads of 16 KB. A file and a sync for each of those is a quarter of the peers' time. Packing them into shared
  files would save most of that quarter, and needs compaction; it was not built.
- **MergeSort cannot gain.** Its 2 to 3 s of steps have a chain of 1 s, and it moves 400 to 900 MB, at 15 to 25 ns a byte in the peers.
- **Withheld bytes.** With a quarter of 24 simulated peers lying, 2 to 9 values in a job have a liar as both host and checker. Each costs its whole
  subtree, whose parts are forgotten by then: 2.6 runs a step, as the mean of 80 seeds. Waiting for a hint's certificate before making its value
  again gave 2.6 too. A holder could also hide its checker from its lender, which now takes a fact's voters as holders: against liars that do so,
  2.38 runs fell to 2.27 in 32 seeds.

## An idle peer

With 30,000 members, by `scripts/bench-idle-peer` after two minutes:

| MiB, and of that private | Release 0.1.0 | Before | Now |
|---|---|---|---|
| A volunteer's peer, which has no worker when idle | 135, 74 | 158, 87 | 150, 78 |
| A dedicated one, with its warm worker | 173, 104 | 212, 131 | 204, 122 |

The live heap had grown by only 1 MB. Another 11 were garbage that the trimmer left for five minutes, since the heap had grown by less than half;
the growth that it allows now falls with time. The worker is 13 MiB larger, for the loader that it compiles in advance. The rest is clean pages of
the class archive. One without `javac` is 11 MB smaller, and was not worth a second file of 63 MB.
