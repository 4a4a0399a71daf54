# One burst of long checks stopped every job

**How it showed.** One member queued a few long batches at every peer. For over an hour no other job got a check.

**Found by.** The list of 0.2.0's known bugs.

**Cause.** A checker refused everyone while its backlog was long, and counted batches that only waited for their owner's ration. The cap on queued bytes was shared in the same way.

**Fix.** `Backlog` leaves out what is held back, and the f other members who have queued the most. Each member has a share of the bytes, and the largest is pushed out first. Rations leave some time over however many members use theirs up.

**Test.** `QueuedChecksTest`, and the lie `LONG_BATCHES` in `LiesTest`.

**Cost.** A slow checker takes on more before it turns hosts away. A liar who repeats the burst still added up to 32 s to jobs of 8 to 31 s.
