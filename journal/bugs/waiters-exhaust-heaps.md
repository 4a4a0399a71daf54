# One valid job exhausted the heaps of its peers

**How it showed.** Each of 20,000 tasks waited for its own `allOf` of the same 32 rows of 3.8 KB. Six of eight peers died, and the job was stranded. With 600 tasks and 600 rows, one peer died.

**Found by** a model testing large graphs, on real processes.

**Causes.** Values under 4 KB travel in place, so that job has 2.4 GB of inputs in a graph of 2 MB. Only the graph was counted.

| Cause | Fix |
|---|---|
| A list that also named a payload was a flat copy | It shares its values' bytes |
| Nothing counted lists or results, at a holder or a checker | A join asks before it allocates. A holder's waits, and `status` says so. A checker refuses the batch |
| A shortcut's graph held every list that was made, and was copied to be hashed | Past 4 MiB it keeps lists unmade. One that still fits no message is not made |
| The peer's thread hashed all inputs at once, and again for each shortcut. The silent holder was backed up, and the next peer did the same | Fired tasks are placed in lots, IDs are remembered, and a derivation hashes no task that it cannot have a fact for |
| A reader of ledgers kept each home's copy of each graph | Its queue is bounded by weight, and its notes keep no graphs |
| A batch's weight left out inputs that are in place | They count from 16 KB on |

A checker of 0.4.0 would find another graph for a shortcut with unmade lists, and convict its host. So jobs with that release's runtimes keep the old rule.

**A fault of the first fix.** Lists and results first counted against the researcher's share. Seven nested joins of 31 MB then filled it, and the deepest, which alone could free them, waited for good.
A model testing the fix found that. They now have a higher bound, for the whole peer.

**Not done.** Moving shared values into payloads would make a value's bytes depend on its users, and leaves the same fault for values of 200 bytes.

**Test.** `ManyWaitersTest`.

**Cost.** Every input is still hashed and sent to a checker, so the larger job takes minutes. A graph that needs over 56 MiB of distinct small values at once waits, with a reason.
