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
