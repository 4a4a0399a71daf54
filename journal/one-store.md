# One store of bytes

**Problem.** A job's code and inputs lay in SQLite, and its values in files. Each had its own retention, so idle code could keep only
230 MB and none of it outlived a restart, while gigabytes of the cache for values stood empty. Every chunk was read from the database on the
peer's thread, and each start read them all. Inputs of 8 GiB could not be built on that.

| Question | Chosen | Other options |
|---|---|---|
| Where a chunk lies | a file, as any payload | Packs of many objects would save inodes and syncs, but need compaction, and the handling of failing disks would be written again |
| The name of a chunk of 1 MiB | a payload that is marked `unsplit` | Signed submissions name such chunks by a flat hash for good, and a value of the same size has the hash of its index. Trying both hashes would leave a fetcher not knowing which parts to ask for. Up to 256 KiB the two names were the same already |
| Recording a pin | a row for each addition | One row for a job is rewritten by each addition: 1,000 additions to 70,000 chunks would write 1.4 GB. Overlapping additions also needed a retry, which is gone |
| Room | files may take all of the owner's limit, and values what is left of theirs | One limit for both would let a running job's values stop a hand-over |
| The migration | 16 chunks at a time: write, sync, delete the rows | One transaction needs the room twice, and a database may be 32 GiB |

The migration needs no record of its progress: the rows that are left are its list of work. `FailingDiskTest` stops it at each system call, with each error.

**What the database had done unasked.** It checked every chunk at each start, and was set aside whole if one was wrong. A file can rot alone. So the daily patrol now reads
all pins, and a keeper of a running job that has lost a chunk stops calling its copy whole and fetches it again. Before that change, a job whose code
rotted at its keepers one after another had none left.

**What went wrong.** The first version synced and read a job's files again at each hand-over, also at the keepers who stayed. For that while no peer had a seat.
