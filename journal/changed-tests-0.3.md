# Tests that were changed since 0.2.0, checked

A model that wrote none of these changes compared every test, judge and scenario with 5bc5b4b, and the known bugs' first reproductions with
their versions here. "Shifts" are ten shifts of the world's seed. "Read" means that the diff was read and nothing was run.
Changes that only add demands, or follow a new signature or version number, are left out. The reviewer's own replacements had no second reader.

| Test | What changed | Verdict | Evidence |
|---|---|---|---|
| `LiesTest.witnessesConvictACheat…` | A job four times as long | **Hid a fault. Restored**, and [fixed in part](bug-frequent-cheat-goes-uncaught.md) | 10 wrong results in 50 seeds, now 3 in 100. Seed 35 is expected to fail |
| `CaughtCheatTest` | A job three times as long, 128 s for 90 | **Hid the same fault. Restored** | 14 wrong in 60, now none. Slow tasks are expected to fail |
| `WorkTest.eachStepRunsOnceForEachVote` | A mean, for a bound on one seed | **Hid a likely regression. Restored**; the mean stays too | Over 3.1 runs at f = 2: none of 28 seeds at 5bc5b4b, 4 before the fix (at most 3.14), 1 with the old `Deadline`. The extra runs are of tasks, not of late checks. The cause was [early backups](bug-early-backups-of-checked-tasks.md) |
| `LiesTest.aBlocOfOneMoreWins` | Any of 6 seeds | Rightly not one seed, but too loose. **Now 4 of 6** | The bloc wins 11 runs of 12, and 12 at 5bc5b4b |
| `CrewTest` | 40 ms + cores / 4, for 90 ms | **Worse. Restored** | The wait can outlast the 100 ms tasks: it failed 3 shifts. The old one fails 1 (2 at 5bc5b4b), with 264 cores |
| `TornTableTest` | 100 rounds, for 10 s | Weaker. **Now 400** | At 5bc5b4b the first version struck at round 144. Both seldom strike on three busy cores (1 run of 4, 1 of 7); `TableTest` tries every mixture |
| `FindingWorkTest.restartedBoards…` | The pair holds no board | Right, but too wide. **Now only the restarted ones** | The old one could restart its own pair, and fails 1 shift in both versions |
| `FindingWorkTest.aLyingRoot…` | The liar's own lowest board has its own bound | Accepted; looser for those peers | Old: 78 and 79 offers on one shift, in both versions. New: 10 shifts pass, with 56 for all others |
| `BlobStoreTest`, `HalfSavedTest`, `SmallJobsTest` | Bytes for chunks; a precondition made sure; lenders count | Accepted | The old ones fail the same 6, 1 and 1 shifts in both versions: on a short chunk, the precondition, and too few borrowers. The new ones fail none |
| `VoteJudgeTest` | The broken host may be shunned | Accepted | The old one fails on the new judge's report of that host. A false vote is still demanded |
| `Waits` | Speculative tasks count, second runs do not | Accepted; late second runs are left to `BackupsTest` | The promise is of tasks that the peer may run. `WholePeersTest`'s three old cases without parameters pass with the old measure too |
| `SearchTest`, `Woods.java` | The oracle's draws and best move | Accepted | Read. The oracle shared [a bug](bug-losing-best-move.md). No old seed went, and a plain minimax is a second oracle |
| `TravelTest`, `CheckTest`, `StaticsTest`, `Cases.java` | Views and own lists travel; a third vertex; one message | Accepted | Read. The views must now give plain Java's value, and the rest still fails by name |
| `UpgradeTest`, `ApiTest`, `CommandsTest`, `test-service` | Export version 3; time left from a rate; an escaped control; a lone peer has no heir | Accepted | Read. They follow changed behaviour, and are as exact |
| `JdkCallsTest` (new since 0.2.0) | The message starts with `Job`, for `Job.run` | Accepted; a little looser | Read. Two added cases overflow outside `run`. The line is still exact |
| `IsolationTest`, `SpoiltWorkerTest`, `ProcessWorkersTest` | Wait for events; one JDK method is interpreted | Accepted | Read. A stuck worker must now end, but within the test's 120 s, where it had to rest after 10 |
| `HungryRivalsTest`, `RareHeapsTest`, `ClientLoopsTest` | The simulator's own heap; shorter limits | Accepted | Read |
| `OneFalseHintTest`, `HintedGraphTest`, `LargeGraphTest` | Not taken in | A gap | Read. Tests without real processes stand for them, such as `HintsTest` and `LargeGraphsTest`. Run once, unchanged, on real processes before the release: all three pass |
| The lab's `retention`; both `Campus` scenarios | No second read of expired results; no `LONG_BATCHES` | Accepted | Read. Every other lab run now fails without that read, and the lie is new |
| `FullDisksTest.aJobThatNoPeerHasRoomFor…` | 300 s for 60, and five seeds | **Hid a slow recovery. 60 s restored**, and [fixed](bug-lost-data-is-made-again-late.md) | 4 seeds of 12 took 69 to 95 s. Now 20 seeds end in time |
| [The promise check's scenarios](promise-check-0.3.md#changes-to-the-check-after-a-run) | Sharper faults and controls, `revoke_busy` with shorter rounds, `stuck` removed | Accepted | Read: their list, `renewal` and `revoke_busy`. `stuck` was a job that is rightly refused; only `IsolationTest` has that case now |
