# Sweeps of `chaos-all` for 0.4.0

Crews, unlisted peers, inputs on demand and tiles came in together. A model that wrote none of them ran `chaos-all` on fresh seeds.

Of 321 seeds that are listed here, 314 ended and broke no promise, after 10,022 faults. Seven had not ended when their sweep was stopped, and **two of those look stuck**.
The machine was busy, a seed took 0 to 113 s, and each sweep was stopped by the clock. A seed that was under way beyond the last one listed is not counted.

| Commit | Peers | Seeds | Ended, all clean | Not ended |
|---|---|---|---|---|
| dc442cd7 | drawn | 7100000 to 7100032 | 32 | 7100029 |
| dc442cd7 | 16 | 7200000 to 7200034 | 34 | **7200022** |
| dc442cd7 | 12 | 7300000 to 7300040 | 40 | **7300030** |
| 766f5539 | drawn | 7400000 to 7400035 | 35 | 7400033 |
| 434a8127 | drawn | 7500000 to 7500058 | 57 | 7500055, 7500056 |
| 434a8127 | 12 | 7600000 to 7600116 | 116 | 7600111 |

No sweep ran on a later commit.

## Two seeds that did not end (open)

A sweep that is stopped by the clock hides its worst seeds, since a stuck job costs the most to simulate. These two showed only as gaps, which ten or more later seeds had passed.
The other five had been passed by five at most, and were not run again. Each of the two was run alone, for three minutes at dc442cd7 and for one at 434a8127.
No such run reached the scenario's limit of 1,200 s after the healing, so they gave no verdict. Their causes are not known, nor whether 0.3.0 has them, and they have no test yet.

| Command | At dc442cd7 | At 434a8127 |
|---|---|---|
| `quarry lab sim chaos-all --peers 12 --seed 7300030` | The last fault came at 53 s. Tasks were still held at 603 s, after 429 `work_standstills`, most in three bursts near 150, 210 and 430 s | Still standstills at 231 s |
| `quarry lab sim chaos-all --peers 16 --seed 7200022` | Two disks were lost, and workers died on four machines. `work_payloads_lost` recurred up to 98 s, and a simulated second took about two real ones | The same, up to 62 s |

Of six stack samples of the second, four were in reading or storing ledgers. A guess is that tasks whose payloads are lost are done again and again.

**Run to its limit at e0dfb67b, seed 7300030 reports `lost` 1:** a job of checked tasks had no result 1,200 s after the healing. Nothing was wrong or changed. Its liar told 177,000 lies, and by the seed's draws
gives false hints and makes needless loans, which nothing bounds yet. That is a lead, and not a trace. Seed 7200022 ends clean there, 196 s after the healing, with 4.1 runs a step. Its liar spoils checks and asks for false merges.

[The first seed was later traced and mended](bugs/sitter-with-needless-loans.md). In the second, the liar lends the job's own root to every peer, which [is still open](credit.md#still-open).

## Other findings

- `ChaosTest` had a late answer to a submission on seed 14 at 9cfd7519, and on seed 18 at 58fbfeeb. It passes at dc442cd7 and 434a8127, after "Keep an upload's allowances from adding up past the promised time". No fresh seed that ended was late.
- `EndlessChecksTest` failed because no check was evicted. Its checker had run the long step itself as a backup, and so allowed twice that time. The test now keeps the other peers from running backups, and the run without that stays as a second test.
- [A host did not find the few unlisted peers that gave cores](bugs/few-volunteers.md), which is fixed.
- [Steps of ten minutes take twice as long as they need](bugs/very-long-steps.md), which is not new, and is open.
