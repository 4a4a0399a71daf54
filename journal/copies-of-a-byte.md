# What a moved byte costs

**Problem.** `Carry.java TREE 128 20 20000000` took ten seconds on 16 cores, for about five of CPU in its tasks, twice over. The aims were 3 s, and 6 ns of CPU for a moved byte. **Neither is met.** It now takes 5 to 6 s, by [moving less](moving-less.md), which also revises the last table here.

**Where it went,** by `perf` on four peers, of 21 s: the workers' steps 7.7, among them a hash and two encodings of each array; their collections 3.4, half of it page faults;
the peers' hashing 2.2; their files and pipes 1.7; and the peer's thread 3.6, of which copies and zeroing were 0.7, the cipher 0.2, and most of the rest a flat spread of unoptimised Java.

**The limit.** SHA-256 takes 0.85 ns a byte here. The job moves 5.3 GB and, by arithmetic, stores about 7. One hash of each is 10 s, and files, TLS and encoding perhaps 14 more. With the tasks
that is 35 of the 48 core-seconds in 3 s. So the time needs fewer moves, and not only cheaper ones: an eager cut spills every level of the tree, and a join then fetches about three arrays.

Three runs each, on 16 cores of an otherwise idle AMD EPYC, at f = 1. Each row includes those above it. CPU is all of it, the tasks' own included, over the bytes sent.

| Change | Seconds | Workers, ns a byte | Peers, ns a byte |
|---|---|---|---|
| before | 10.9, 13.5, 19.5 | 9.9, 10.2, 19.0 | 16.2, 18.1, 25.4 |
| The worker encodes an array once, in blocks, and the peer names it | 11.0, 11.6, 11.8 | 8.0, 8.2, 9.1 | 18.1, 18.5, 19.0 |
| A file that this process has hashed is checked by a CRC | 10.0, 10.8, 11.7 | 8.3, 8.3, 8.6 | 16.8, 17.6, 18.4 |
| Four packets in one write | 9.8, 11.3, 13.0 | 7.7, 8.3, 8.4 | 16.8, 17.4, 18.7 |
| Huge pages in the worker | 8.7, 9.6, 9.7 | 6.4, 6.6, 6.6 | 16.8, 17.1, 18.3 |
| Dask, in the same runs | 0.69, 0.73, 0.78 | | |
| Ray, with 16 nodes | 4.2, 4.4, 5.2 | | |

Dask and Ray run each task once, and neither hash, encrypt nor write files. Huge pages cost an idle worker about 3 MB, against the last release.
The batching of packets gained nothing, and was taken out again; it is in the commit "Write four packets of a large frame at once, and add Carry for Dask and Ray".
The peers' cost did not fall beyond the noise there, though on four peers of another machine it went from 15.5 to 13.6 ns. It has not been profiled on 16.

| Not built | Why |
|---|---|
| Mapping files into the worker | The pipe to it is 1% of the profile. The worker would have to be allowed to read other jobs' data, and a failing disk would kill it with a bus error |
| Bulk frames outside protobuf | The copies that it would save are 3% of the profile |
| Bulk on a connection and thread of its own | The one change that would lighten the peer's thread much. It needs a second handshake, and rules of its own for relays and caps |
| Trusting the worker's hash | A worker that job code has taken over could then spoil another job's value. So it is the worker that stopped hashing |
| Cuts that weigh a value's size | The first cut falls inside the first leaf, before any size is known. Placement has to do it |
