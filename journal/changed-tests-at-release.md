# The review of tests at the release of 0.6.0

A model that wrote none of the changes paid the debts of [the](changed-tests-0.6.md) [earlier](changed-tests-after-warrants.md) [reviews](changed-tests-at-scale.md), and then read each commit after cc9cdad7.
Verdicts come from reading, unless a row gives a figure. Nobody else has read its own changes to tests.

## Four changes that nobody had read

| Change | Verdict |
|---|---|
| `RevisionTest`, 18 more fuel for `Integrate` (54019129) | As strict. A forward now calls `work()` on both tasks, and that root is the one such forward among the jobs. Tasks and steps are the same, and the runtime was not released |
| `test_grid.py` (54019129) | As strict. It makes its folder in another way |
| The deepest value over HTTP (fd723771) | Sound, and only adds. It reads 398 levels twenty times, which is enough: with today's inlining it passes on a stack of 2 MiB, and fails on one of 512 KiB |
| No fourth holder of a root from an idle core (9ff9fdfc) | Sound: the fourth still comes once the root is overdue. It costs time, 32 s for 20 when three holders get no checks. `WarrantsTest` passes without the rule, so no test held it. `FourthHolderTest` now does |

## Tests that had been eased

| Test | Now | Today's figure |
|---|---|---|
| `FewStartsTest` | The limit of 64 starts is back, **as an expected failure**, beside that of 80. The easing had also shortened a start from 1 s to 0.6 s, so both are tried | 55 to 75 starts in four worlds. The first form of the test passes on its seed |
| `DeckTest` | `DrawsTest` now has a liar who claims 64 cores. It must get under twice its share of verdicts, and an even share is **an expected failure**. Only `DeckTest` holds the cap of four | 1.6 times its share |
| `SimProcess` | `FairSharesTest` has two cases in which peers tick as real ones do. The one that had failed passes, and another is **an expected failure** | 0.79 of a share, for 0.8 |
| `boundary.txt` | The scratch data without names is **an expected failure** in `ToolchainTest` | It fails at its line, by design |
| `CaughtCheatTest` | The liar with some dozen slow tasks is back, and must escape in under 5 of 100 jobs. The old case enforced nothing | 1 of 100 |
| `FewFetchesTest` | 95% of a job's requests for checks must go to a quarter of the grid again | 97.7% |
| `RivalsTest` | The limit is a tenth of the old, smaller set again. A task that was just handed on still counts as an orphan, which it is | 1 of 136, and it is in the old set |
| `OutbreakTest` | All self-tests must be done in 10 s again | 9.8 s |

Most tests still run without the real peers' common tick. Of [the eleven that it had upset](ticks-in-the-simulator.md), most were run with it again. Beside the share above, four fail, and none was traced:
`SlowLinksTest.butNotForOnesThatAreSilent`, `BulletinsTest.aStreamOfNewsIsOfferedInBatches`, `LaptopsTest.aChangeOfAddressKeepsTheLoans`, and seed 3 of `LastTriesTest.aNewHostDoesNotStartTheSixMinutesAgain`.

## Faults planted in pipelines and repeated sweeps

Seven were caught, and six were not. All thirteen are now.

| Fault | Caught before | Caught now by |
|---|---|---|
| Keepers do not wait; a resumed stage takes the other form of input; a sweep ignores which job it reads | Yes | `PipelineTest` |
| A sweep keeps no row, keeps rows by their place, ignores its inputs, or ignores a higher collusion | Yes | `SweepTest` |
| **A sweep keeps its values though the code has changed** | No | `SweepTest` |
| A sweep keeps the values of convicted members | No test had the case | `ConvictedResultTest` |
| A failed input is called cancelled | No | `PipelineTest` |
| A stage starts after a keeper's restart, after one input of two, or on a doubted input | No | `AwaitingRootsTest` |

## Since cc9cdad7

The mechanical rename f499d380 was not read. Test files that only gained lines are left out.

| Test | Verdict | Why |
|---|---|---|
| `LateAnswersTest` (dc8d5358) | **Was weaker, and is restored as an expected failure** | The case of a keeper that lies that it is copying went with its rule. The answer comes after 12.6 s, for 9 |
| `test_figures.py` (9ec1df77) | A little weaker | `data` and `searches` may fill any number of lines from two up, where 5 and 8 could be pinned. Other rows must fill one |
| `SuspectsTest` (48821f23) | Stricter | It no longer pins that hearsay bars a member for over two minutes, and has two more cases |
| `UncomparedRunsTest` (6b319e40) | Stricter | Three more cases. The job is longer, and the old limits are the same |
| `LateChecksOfLargeGridsTest`, the `UncomparedRunsTest` of `core` (8e25a0fd) | Went with their rule | The code is again as it was before they came |
| `test_grid.py` (bc46e556) | Stricter | Four cases that had to be refused must now give the script's value. Two of them moved to `scripts.txt` |
| `TeamTest` (4e7176ff) | As strict | A hand-over calls no second team any more. It demands that the heir has led, and that there was one team |
| `Squad`, `Pool` (4e7176ff) | As strict | They name the peer that a seat serves, and a count of seats |
| `SignedBodiesTest` (4e7176ff) | As strict | It pins field 6 of a task, which only protocol 6 sets |
| `OrphansOfLargeGridsTest`, `SlowHeirsTest`, `CrowdOfJobsTest`, `FleetTest` | Stricter | Each gains a test or an assertion. The old cases have the same grids and bytes |
| `FleetFigures`, `Report` (89c66fd5) | No measure changed | The interim report no longer shows counts that nothing has checked |
| `sweeps.py` (4359df23) | Stricter, and its old debt is paid | It compares the earlier output's bytes, and judges the rows of both files |
| `answers.py`, `run.py`, `scenarios/__init__.py` (4359df23) | Stricter | New kinds and scenarios. The old ones expect the same answers |
| `audit/PROMISES.md` (4359df23) | Stricter | Eight new promises. P29 allows the operator's stop, and P90 follows today's updates. A table that compared two old commits went |
| `test-released` (a6453246) | As strict | A search that finds no runtime no longer prints an error |
| `benchmarks/searches`, `versus`, `released`, `figures.toml` (9ec1df77) | Other measures | Searches are now compared with one thread's values. Their list of jobs has changed, and the baseline is 0.5.0 |

**The product.** In the peers, reading found no wrong value, no loss, and nothing that 0.5.0 cannot read. No peer of 0.5.0 was run.

| Find | State |
|---|---|
| In a large grid only 2f + 2 likely keepers heard of a late check, and those need not hold seats (c07b9723) | Taken back in 8e25a0fd |
| A late run that keepers had compared kept its place, so a member's third held no end (d634d94b) | Fixed in 6b319e40. It stays that f + 1 keepers run it, where all did |
| One unsigned message could bar an honest member for 20 minutes, and replace what a peer had seen for itself (be48f864) | Fixed in 48821f23. Made-up names can still fill the room for hearsay, for two minutes at a time |
| A log that reads as garbled is set aside after 2 s, where it had 30 to recover (0a81a7c2) | Meant. Zeros still get 30 s |
| A tile's ID ignores the mark of a seat, so a lying lender can have a holder run that tile last and keep no ledger of it (4e7176ff) | Open, and only time. A tile's step does not read the mark |

**Python's `map`** was rewritten late, so 19 new scripts compared it with the built-in one on three real peers.

| Find | State |
|---|---|
| A module's path from `__file__` named nothing on the grid, so a test for the file said no with no error | Fixed in f0427c91 |
| A password in a module's object was sent to every member, though the function never used it | Fixed in f0427c91 |
| `Path(__file__).parent.glob("*.csv")` lists only the files that were sent, with no error | Open |
| A filter by `type` over a module's variables leaves out those that were not sent, with no error | Open |
| A row is a copy, so `is` tells it from a module's list or NaN. Two views of one array arrive as two arrays | Open |

## This review's own changes

Another model read 120da986, f7edc9ff, c508f3bf and 125cc3a4. `OutbreakTest`, `RivalsTest`, `FewFetchesTest`, `PipelineTest`, `SweepTest` and `ConvictedResultTest` are stricter.
`FewStartsTest`, `FairSharesTest` and `Field` keep their assertions in shared helpers. The other files only gain cases.

A third model read the last changes. `SchedulerTest` is stricter. `audit/README.md` changed only its minutes, and CI runs every test whatever `.ci/slow-tests` lists.
**P65 is narrower than in 0.5.0.** It said that nobody can choose a crew, and now says only that a checker never picks its tasks. Checkers come from a job's hosts, and a liar can become one.
