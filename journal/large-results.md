# Results that do not fit a message

**Problem.** A record held its value, so each proposal, lock, copy and answer carried it whole, and a value could take 16 MiB.
Now an outcome names payloads, which are only a cache, and the rule still stands that the bytes are on the keepers' disks before a client sees the end.

| Where the keepers store it | Why not, or why |
|---|---|
| In `peer.db`, as a job's inputs are | A second copy of bytes that are already in a file, written twice more through the log and read on the peer's thread |
| **The payload's own file, synced and held** | Chosen. One row for each job says what to hold after a restart |

| When | Why not, or why |
|---|---|
| After the decision | The one peer that has the bytes may vanish, and the end cannot be taken back |
| Before the prepare vote only | A keeper can also lock, commit or lead a view on others' votes. Each would need its own test |
| **Before the motion is at hand at all** | Chosen. The agreement is unchanged: it already waits for a motion that it lacks, and asks for it |

The cache trimmed itself as it started, before anyone could take up a hold, so a lowered limit would have deleted kept values. It now waits a turn.

| How HTTP gives it | Why not, or why |
|---|---|
| Decode it in the peer | The bytes, a copy and the array are 768 MiB of a 1 GiB heap, and running out ends the peer |
| Write JSON straight from the encoding | A second reader of the encoding. It needs a table for objects that are reached twice, and must look ahead to choose a map's form |
| **Decode it in a process of its own** | Chosen above 2 MiB. It uses the one reader, and the limit of 2 million objects is gone |

A `long[]` of 255 MiB, which is 522 MB as JSON, on 8 peers with default limits and a busy machine; one run each. Before the reads, all
peers were killed, one lost its database and payloads, and another its payloads. Both had them again afterwards.

| Through | Seconds | Peak memory |
|---|---|---|
| `quarry result` | 16 | 1.3 GB |
| `quarry verify`, of an export of 878 MB | 14 | 1.5 GB |
| HTTP | 5 | 320 MB in the peer, besides its child |
| Python | 18 | 2.8 GB |

A value's size was first taken as the sum of its payloads. A string of 255 MiB that repeats itself has 15 MiB of them, so a value
with more repeats would have been decoded in the peer.
