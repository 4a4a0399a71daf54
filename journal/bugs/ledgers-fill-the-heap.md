# Ledgers filled the heap beside a liar

**How it showed.** `quarry lab sim chaos-all --peers 24 --seed 9300473` exhausted a heap of 4 GB after 176 simulated seconds, at 00812444. It was not tried on real processes.

**Found by** a model tracing a batch of seeds that had timed out.

**Cause.** The invented results were a wrong guess. That liar also lends the job's root to every peer, once a second, and idle peers take it. Three things multiplied that.

- Each holder copies the facts that it reads into its own ledger. So each of the root's seven homes sent every fact up to twenty times in one answer, and the grid moved 230 MB of answers in 10 s.
- A reading kept every entry that it had been shown, to count the homes that agree.
- A timer kept each reading for 90 s, even one that had been replaced or whose task had gone. With it stayed the job's old graph and store, which no limit counted any more.

**Fix.** A home shows each outcome once in an answer. A reading keeps eight bytes for each entry, and goes with its task.

| Live heap of the whole simulation | After 140 s | After 200 s |
|---|---|---|
| Before | over 2 GB | |
| Readings keep less | 569 MB | 883 MB, and the job is still open |
| And homes repeat nothing | 109 MB | the run has ended, with every job right |

**Test.** The last three of `ReadingTest`, one for each cause.

**Still open.** The liar's loans of the root are [needless loans](../appeals.md#still-open), and each still costs its holder one reading.
