# Tests that were changed since 0.2.0, checked

A model that wrote none of these changes compared every test, judge and scenario with 5bc5b4b, and the known bugs' first reproductions with
their versions here. "Shifts" are ten shifts of the world's seed. "Read" means that the diff was read and nothing was run.
Changes that only add demands, or follow a new signature or version number, are left out. [A second review](#since-4986a894) read the reviewer's own replacements.

| Test | What changed | Verdict | Evidence |
|---|---|---|---|
| `LiesTest.witnessesConvictACheat…` | A job four times as long | **Hid a fault. Restored**, and [fixed in part](bugs/frequent-cheat-goes-uncaught.md) | 10 wrong results in 50 seeds, now 3 in 100. Seed 35 is expected to fail |
| `CaughtCheatTest` | A job three times as long, 128 s for 90 | **Hid the same fault. Restored** | 14 wrong in 60, now none. Slow tasks are expected to fail |
| `WorkTest.eachStepRunsOnceForEachVote` | A mean, for a bound on one seed | **Hid a likely regression. Restored**; the mean stays too | Over 3.1 runs at f = 2: none of 28 seeds at 5bc5b4b, 4 before the fix (at most 3.14), 1 with the old `Deadline`. The extra runs are of tasks, not of late checks. The cause was [early backups](bugs/early-backups-of-checked-tasks.md) |
| `LiesTest.aBlocOfOneMoreWins` | Any of 6 seeds | Rightly not one seed, but too loose. **Now 4 of 6** | The bloc wins 11 runs of 12, and 12 at 5bc5b4b |
| `CrewTest` | 40 ms + cores / 4, for 90 ms | **Worse. Restored** | The wait can outlast the 100 ms tasks: it failed 3 shifts. The old one fails 1 (2 at 5bc5b4b), with 264 cores |
| `TornTableTest` | 100 rounds, for 10 s | Weaker. **Now 400** | At 5bc5b4b the first version struck at round 144. Both seldom strike on three busy cores (1 run of 4, 1 of 7); `TableTest` tries every mixture |
| `FindingWorkTest.restartedBoards…` | The pair holds no board | Right, but too wide. **Now only the restarted ones** | The old one could restart its own pair, and fails 1 shift in both versions |
| `FindingWorkTest.aLyingRoot…` | The liar's own lowest board has its own bound | Accepted; looser for those peers | Old: 78 and 79 offers on one shift, in both versions. New: 10 shifts pass, with 56 for all others |
| `BlobStoreTest`, `HalfSavedTest`, `SmallJobsTest` | Bytes for chunks; a precondition made sure; lenders count | Accepted | The old ones fail the same 6, 1 and 1 shifts in both versions: on a short chunk, the precondition, and too few borrowers. The new ones fail none |
| `VoteJudgeTest` | The broken host may be shunned | Accepted | The old one fails on the new judge's report of that host. A false vote is still demanded |
| `Waits` | Speculative tasks count, second runs do not | Accepted; late second runs are left to `BackupsTest` | The promise is of tasks that the peer may run. `WholePeersTest`'s three old cases without parameters pass with the old measure too |
| `SearchTest`, `Woods.java` | The oracle's draws and best move | Accepted | Read. The oracle shared [a bug](bugs/losing-best-move.md). No old seed went, and a plain minimax is a second oracle |
| `TravelTest`, `CheckTest`, `StaticsTest`, `Cases.java` | Views and own lists travel; a third vertex; one message | Accepted | Read. The views must now give plain Java's value, and the rest still fails by name |
| `UpgradeTest`, `ApiTest`, `CommandsTest`, `test-service` | Export version 3; time left from a rate; an escaped control; a lone peer has no heir | Accepted | Read. They follow changed behaviour, and are as exact |
| `JdkCallsTest` (new since 0.2.0) | The message starts with `Job`, for `Job.run` | Accepted; a little looser | Read. Two added cases overflow outside `run`. The line is still exact |
| `IsolationTest`, `SpoiltWorkerTest`, `ProcessWorkersTest` | Wait for events; one JDK method is interpreted | Accepted | Read. A stuck worker must now end, but within the test's 120 s, where it had to rest after 10 |
| `HungryRivalsTest`, `RareHeapsTest`, `ClientLoopsTest` | The simulator's own heap; shorter limits | Accepted | Read |
| `OneFalseHintTest`, `HintedGraphTest`, `LargeGraphTest` | Not taken in | A gap | Read. Tests without real processes stand for them, such as `HintsTest` and `LargeGraphsTest`. Run once, unchanged, on real processes before the release: all three pass |
| The lab's `retention`; both `Campus` scenarios | No second read of expired results; no `LONG_BATCHES` | Accepted | Read. Every other lab run now fails without that read, and the lie is new |
| `FullDisksTest.aJobThatNoPeerHasRoomFor…` | 300 s for 60, and five seeds | **Hid a slow recovery. 60 s restored**, and [fixed](bugs/lost-data-is-made-again-late.md) | 4 seeds of 12 took 69 to 95 s. Now 20 seeds end in time |
| [The promise check's scenarios](promise-check-0.3.md#changes-to-the-check-after-a-run) | Sharper faults and controls, `revoke_busy` with shorter rounds, `stuck` removed | Accepted | Read: their list, `renewal` and `revoke_busy`. `stuck` was a job that is rightly refused; only `IsolationTest` has that case now |

## Since 4986a894

Another model, which wrote none of them, read every test, resource and model that lost lines after 4986a894, also those that were both added and changed since. No lab or audit scenario changed.
Its own repairs had no second reader.

| Test | What changed | Verdict | Evidence |
|---|---|---|---|
| `LiesTest.witnessesConvictItOnEverySeed` | It no longer asked for the right value | **Weaker. Restored** | 165 seeds pass. Seed 189 [ends wrong](bugs/frequent-cheat-goes-uncaught.md), and is expected to fail |
| `LastFiveTest` | Three rows with three keepers went | **Weaker. Restored** | One passes, with no hand-over. One was already expected to fail. Four members that lose two in turn [are stranded](bugs/bare-quorum.md) by a restart, and that is now expected to fail too |
| `KeptWorkTest.itDoesForRoundsOnEverySeed` | 20 seeds for 300 | Weaker, for time. **Now 60** | All 300 pass, in 8 minutes |
| `SearchTest.roundsHandBack…` | Rounds were demanded only without liars | Weaker. **Now also with them**, in 3 seeds of 4 | Seed 1 has none, and the next five have 9 |
| `DaemonTest.warningsAbout…` | Became `WarningLogTest` | Right, but nothing showed that a peer logs a warning. **Added** | |
| `LiesTest.aBlocOfOneMoreWins` (first review) | 4 of 6 seeds, for seed 1 | **Seed 1 must be among them** | The bloc wins 16 runs of 18 |
| `SearchEndsTest`, the costly chain | 1,200,000 million fuel for 500,000, and faster filler | Looser, with need | Five seeds take one, two or three walks of 361,000, on three workers |
| `SearchEndsTest`, the costly game | 2,200,000 for 2,000,000, [after a failure by chance](bugs/budget-depended-on-the-collector.md) | Looser, with need. **Now also 1,500,000 for each worker** | One worker takes 1,441,000 with either table, and a second 721,000 with a new one |
| Six memos over sets; two moved lambdas in `MendedRunTest` | Must be refused, where they had to give their value | Less runs, with need; as exact | Read. The rules that ran them gave [wrong](bugs/order-of-a-key.md) [values](bugs/replay-takes-another-lambda.md) for other programs. None of them was a case at 4986a894 |
| `PlainJava` | The oracle makes all tasks of `any` and `first` | Accepted | The 335 cases of `sharing` and `statics` pass with the old one too |
| `committee.pml` | Stamps, the spare seat, the worth of answers | As strict | No setting or assertion went. All eight planted bugs are found. The safe searches were not run again |
| `MendedRunTest`, the twin | The lambda is edited too | As strict | The old edit leaves the lambda as it was, and it is now rightly followed |
| `DeadlineTest`, `ApiTest`, `StampsTest`, `RevocationTurnTest`, `runtime-25003.txt`, the messages in the sandbox's cases | They follow changed behaviour | As exact | Read. `ScratchFields` must now give its value |
| `KnownDifferencesTest`, `FullDisksTest`, `WorkTest`, `DeepRecursionTest`, `ChaosTest`, `SecondEndTest`, `StaticsTest` | Expected failures must now pass | Stricter | Read. Each deleted program is among the sandbox's cases |
| `StandstillTest`, `BequestTest`, the keepers' fixtures, `SimDisk`; the first review's `CrewTest`, `FindingWorkTest`, `TornTableTest`, `WorkTest`, `FullDisksTest` | Moved set-up; restorations | As strict | Read |

**Do the new tests need their fixes?** With the heart of each fix undone, a case failed in `TrialTest`, `OblivionTest`, `ValueDownloadTest`, `ServiceTest` and `RevocationTurnTest`, and so did the new cases of
`VolunteerTest`, `VolunteerCommandsTest` and `FoldersTest`, two of `MendedRunTest` and four of `ApiTest`. `InlinedSearchTest`'s cycles had not ended after 90 s, where they take 7; its other two cases only guard the new code.
`ApiTest.aNameMayLookLikeAnId` passed, since the HTTP server remembers fresh names. `SubmissionTest` now has a case of that name, which fails without the fix.

## Since ce57c613

A third model, which wrote none of them, read every change to a test, fixture, judge or scenario after ce57c613, commit by commit. No limit, workload or seed of an older test was eased.
Its own repairs had no second reader.

| Test | What changed | Verdict | Evidence |
|---|---|---|---|
| `ForgettingTest` | `Checker$Answer` may outlast a job | Accepted | Read. It is in a cache of eight, which held the same facts before, in classes that the census skips |
| `GridTest.anUnansweredSubmission…` | The client starts with a sample of peers | Right, but an empty sample is fresh for only a minute. **Now a full one** | The client must not learn a way round the failing link |
| `KnownDifferencesTest` | Deleted; its two programs must fail at a line | Stricter, but one had another kind of list. **The first form is a case too** | It passes |
| `CapturedRecordOfARange` (new) | Became another program | **The first is a case again** | It passes |
| `LoopThrowsAnElement`, `TurnsReorderAnotherSet` (new) | It really throws; another message | As strict | Read |
| `LiesTest`, `SlowLinksTest` | Expected failures must now pass | Stricter | Read |
| `SlowLinksTest.aPeerWhoseLinkIsFull…` (new) | Passed, and is now expected to fail | Accepted; the test is the same | Its fix [was undone](bugs/sender-on-a-slow-link-is-taken-for-dead.md), and the README lists the bug |
| `SlowLink` | Several machines; it says whose link is crowded | Accepted; kinder than a real network | Read. It knows that with no signal. Only `CrowdedLinksTest` has the signals |
| The lab's clients | `GridClient.only` | As strict | Read. They still use only the gateways that they are given |
| `committee.pml`, `model-check`, `SimDisk`, `Cooperative`, `Node`, `RelayTest`, `ApiTest`, `FalseDatesTest`, the promise check | New faults, cases and signatures | As strict | Read |

**Can the new tests fail by chance?** Three could on a stalled machine, by reading; none was seen to. `FoldersTest` needed a try of 9 s to end within 15, and now waits for the event.
Python's frozen peer might not have stopped yet, or be still taken for dead after its thaw, and its live peer had 3 s to show life.
The new tests of the `peer` module that use sockets, files or unseeded chance ran in five JVMs on three cores with no failure: `CampusFirewallsTest` 263 times, and the others 40 or 74 times.

**Do they show anything?** Each new expected failure fails for the reason that it gives. With their fixes undone, the new cases of `FoldersTest`, `TroubleTest` and `ExportedResultTest` fail.

**Two changes to the core, judged by reading only.** Neither lets a liar cause a wrong answer or stop a job.

- [Progress outranks the named holder](bugs/named-holder-outranks-progress.md). Depth is part of a task's ID, so nobody can claim rounds that were not run. But a member can have a slightly deeper cut certified and write it to the homes,
  where it now beats the named holder's copy. Each recovery from the homes can then lose all the finished work in that ledger.
- [A wait that one keeper knows of](bugs/regained-work-without-a-reason.md). A lying keeper can have its own reason shown, as it could before by claiming the most work. The reason is only displayed.
  Only the first keeper that has seen no progress is heard, so if that one gives no reason, a later one's is missed.

Another model read that review's own repairs, and found two a little weaker: `FoldersTest` no longer saw `--timeout` try again, and a Python test had replaced the deadline that it is named for.
Both were mended as it advised, and not read again.

## Since 27d2326d

A further model, which wrote none of them, read every test, resource and scenario that lost lines after 27d2326d, commit by commit up to 6ce860bd, and eleven older files that the reviews above do not name.
No time limit, workload or seed was eased. "Ran" means that it was also run, and passed.

| Test | What changed | Verdict | Evidence |
|---|---|---|---|
| `Liars` (older) | A shunned honest member is a violation, where it threw | **Weaker** for `LiesTest.aBlocOfOneMoreWins`, which reads only wrong answers. **Restored** | Ran |
| `FoldersTest`; Python's test of patience | The two mends above | As strict as the first forms | Ran. `--timeout` must try again, and the real deadline is used |
| `RevocationTurnTest`'s unknown holder | Moved to `ArrearsPollTest`, where the other peers answer | Right: their silence had passed for "settled", which was [the bug](bugs/silent-holder-counts-as-settled.md) | Ran. The counts of questions are still exact |
| `MendedRunTest`, `mends.java.txt` | A search is mended, where it was refused | Stricter: the value is demanded | Ran |
| `ApiTest`, `EndlessChecksTest` | Three expected failures must now pass | Stricter; bodies and limits are the same | Read; ran `EndlessChecksTest` |
| `ListHoldersTest` (new) | Takes the length of the sleep; repair is cut off earlier | As strict | Ran |
| The promise check's cancel | Five samples, or over 5 ms of CPU time | Accepted | Read. It now passes up to four samples with at most 5 ms after three idle seconds, and catches late bursts that it had missed |
| The promise check's `revoke` | The same rule, for any sample; booked CPU time must not change | Accepted; looser only below 5 ms | Read. One of its steps takes 200 ms |
| `committee.pml`, `model-check` | Follow [a wider rule for catching up](bugs/two-losses-a-backup-and-a-restart.md) | No old search went. **The protocol withstands less**: an image, a liar and a restore together must now break it | Read. That is still all that 0.2.0 promised |
| `ArrearsTest`, `BequestTest`, `Station`, `PageTest`, `JobPackageTest` | Moved helpers, a signature, more rows | As strict | Read |
| `OperatingTest`, `Searching`, `OrdinaryJavaTest`, `Scenarios`, `StormTest`, `WaitReasonsTest` (older) | A judge, more liars, cases and seeds | Stricter | Read. The old seeds draw as before, except in `Searching` |
| `SqliteDiskTest`, `ChainTest`, `CountTest`, `SourcesTest` (older) | Version numbers, moved helpers | As strict | Read |

**Do the stand-ins hold the three reproductions on real processes?** Each fix was undone in a copy.

| Reproduction | With its fix undone | Now |
|---|---|---|
| `HintedGraphTest` | **No stand-in failed**: not `HintsTest`, `DoublingGraphTest` or the swollen reports. A hinted graph is opened only after a take-over | `DoublingGraphTest.aSuccessorDoesNotOpenItAsAHint` tells the same lie, and runs out of heap without the fix |
| `OneFalseHintTest` | `UnreadableHintTest` fails on one seed of two, once the backstop is undone too. The other took 450 s of its hour | It also demands the reproduction's 150 s, and takes 5. The reproduction ran unchanged |
| `LargeGraphTest` | `TaskGraphTest` fails, and `LargeGraphsTest` does not | Held at the level of one graph. The reproduction ran unchanged |

The log of [the twelve jobs](bugs/hint-ends-a-peer.md) shows eight with a take-over, hints in just those, and 12 hints in all. The log of the run that missed its lie was not seen.

**Can the new tests fail by chance?** Those in the simulator use no real clock, by reading. On four crowded cores none of the others failed: `FrozenRelaysTest` and `GatewayLinkTest` ran 60 times,
the new cases of `FoldersTest` 24 or 40 times, three of `ApiTest` 8 times, and those of `GridTest` and Python 5 times.
One race was found by reading. A local grid takes a killed peer for gone before the system has freed its locks, and starting the grid again waited only 200 ms for the lock on HTTP.
With four busy loops for each core, that gap was 22 to 128 ms in 36 kills.

Another model read the last two repairs (a7dbfd01 and 3fa2797b). They only add demands.
It also read the judge's change for keys at a replaced disk (f6ec590b), which excuses only what P36 leaves out. The tests that were added after 6ce860bd had no second reader.
