# A job in rounds went back to an early round twice (open)

**How it showed.** In `lab sim fleet --peers 1000 --seed 61` at `c5290a1e`, one job was the only one open for 26 minutes. Its answer was right. The run repeats exactly, and takes 13 minutes on 8 cores.

A throwaway probe printed its keepers' reports every 30 s. The job's ID begins with `d4a0bb`, and its CPU time grows by about 8,000 s a round.

| Seconds from the first job | What its keepers saw |
|---|---|
| 1,060 | 72,000 s of CPU time, and "finished work has waited 277 s for its check" |
| 1,090 to 1,120 | "it is regaining work that changed hands", and then only 16,000 s |
| 1,180 | 24,000 s, and the same wait for a check, now 397 s |
| 1,510 to 1,570 | 80,000 s, "regaining" again, and then 16,000 s again |
| 2,110 | 89,000 s, and its result |
| to 2,430 | held for eight of its steps, for a dispute with one party, and then recalled |
| 2,460 to 2,780 | repaired, and held as long again |

Goodput was near zero throughout, so the rounds in between were repeats.

**The cause is not known.** Both times the job fell back to the same place. My guess is that an early round was never certified, so that a new holder of the root could trust nothing after it.
The holds look like [a notice without its item](../quarantine.md#runs-that-nobody-compared). Two jobs at 3,000 peers were open for as long with as little goodput, and were not looked into. There is no test.
