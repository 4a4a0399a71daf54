# The review of tests that changed with pipelines, larger teams and the runs at scale

A model that wrote none of these changes read every test, test helper, simulated liar, audit file and scenario that lost or changed a line after d606c8d3, and some older changes that
[the first](changed-tests-0.6.md) and [the second review](changed-tests-after-warrants.md) had not named. It then read the riskiest new code. Verdicts come from reading, unless a row gives a figure.

It skipped files that only gained lines, and 65 in which only a package or an import changed when `keepers` was split.

## Weaker

| File | What was lost | Restored |
|---|---|---|
| `FewStartsTest` | `sharesAreEvenedOut...` allows 80 starts of workers where it allowed 64, since 54b46ed8 gave paused steps their old turns back. It gained two seeds. The three now take 75, 61 and 64, so the old seed misses the old limit by 11 | No. The product starts more workers than it did. The test's later changes only share a helper |
| `Liar` | It takes the counts of CPU time off a liar's messages, so no simulated lie, and no garbling, reached `CpuMeter` | For overflows, by `SpentTimeTest.falseCountsOverflowNoTotal`. Two of its three cases fail without the bounds |
| `CaughtCheatTest` (0e71fd51) | Its expected failure now has a liar that spoils a few tasks, where it spoilt some dozen. Nothing watches the larger case, which escaped about once in a hundred seeds | No. Neither case was enforced, and the test that passes is unchanged |
| `TeamTest` | `anAuditFinds...` counted the terms of all notes to a hand, where it had counted those of briefs | Yes. Its other changes are below |
| `sweeps.py`, against 4aa4c998 | An unfinished rerun is judged by its new rows, and nothing checks that the earlier output is still whole. Status 1 counts as done only with a report that says so | No |
| `Scenarios`, `RealScenario`, `Research`, against 4aa4c998 | The name `fleet` now means a lighter load: 20 researchers for 3,000 peers where there were 200, and mostly small jars. Figures under that name do not compare with 0.5.0's | The old load is `fleet-heavy` |

## As strict, or stricter: after d606c8d3

| File | Verdict | Why |
|---|---|---|
| `TeamTest` | Stricter | The other workers crawl until the trigger has happened. The change of captains is asserted again, with no second try. Worker 3 is killed in place of 2, and both are hands |
| `Squad` | As strict | A game's rounds stay with worker 0, so that tests know the captain. Two tests still change it. A round that moves to a thief is left to the tests on real processes |
| `ScoutTest` | Stricter | Two new tests. The old ones have the same tick |
| `ForgettingTest` | As strict | `RateLimit` may outlast a job. Each one is a field of a lasting object, or a value in a cache of fixed size. The census still counts the entries of any other map, so a limit for each job would show |
| `LayersTest` | Stricter | The packages within `keepers` are layers too |
| `SignedBodiesTest` | As strict | It pins field 17 of a vertex, which only protocol 6 has |
| `CensusPaceTest` | As strict | The old cases pass "has spare tasks", and a new one pins the other side |
| `SimTransportTest` | Stricter | The same two assertions on names, and a new one that signatures do not shrink |
| `SharedRowsTest` | Went with its class | `RowTest` has both of its cases, and a third |
| `NeedlessLoopsTest` | Stricter | An expected failure now passes, with the same seed and limit. A hung holder is new |
| `ApiTest` | As strict | It reads the alarms from their new place |
| `DeliveryTest`, `FarTasksTest`, `LoopOrderTest`, `Stage` | As strict | New names, and one more argument |
| `PipelineTest` | Stricter | A shared helper, and a new test |
| `.ci/slow-tests` | As strict | A test's new package |
| `sweeps.py` | Stricter | A killed sweep counts as done only if it has printed its report |
| `answers.py`, `run.py` | Stricter | The mix `all` has the same kinds. Python and programs have new mixes |
| `judge.py`, `audit/README.md` | As strict | A late answer also gives the time that the machine's host took, which excuses nothing |
| `LabPeer` | Stricter | Its liars now announce their protocol, and so draw coworkers. Earlier audits with `--liars` had weaker ones than was meant |
| `Share` | No measure changed | A share that is done can be told to leave early. If that is done too soon, other shares lose its peers |
| `FleetFigures`, `FleetRun`, `JobFates`, `Progress` | No measure changed | They also print figures on the way. The last report is made as before |
| `Glossary`, `Link` | Follow the product | They take off what `Echoes` saves, with signatures at their full size |
| `SimDisk`, `SimHeap`, `SimWorkers`, `Machine`, `World`, `Links`, `TrafficKinds` | As strict | They share rows in another way, or do the same faster |

## As strict, or stricter: older changes

| File | Verdict | Why |
|---|---|---|
| `MergingTest` (f7114669) | Stricter | A new test, and a new twist for it |
| `ProcessWorkersTest` (fa2a95b0) | Stricter | It only gains a test |
| `DroppedLoansTest` (528ef220) | Stricter | The same bound, also for a liar that blames another |
| `TeamTest` (a382d668) | Was weaker | It searched up to ten times until the captain changed. That is gone |
| `OutbreakTest` (03bf8b22) | As strict | It holds one peer's word back until the roll call, which forces the trigger. The assertions are the same |
| `probe.c` | As strict | Its counter is `_Thread_local`, and must still be zero in each leaf. A plain global is no longer tried here |
| `Setup`, `FleetScript`, `FleetFigures`, `Progress` | No measure changed | They carry the kind of load, its name and the wall time |
| `FleetRun` | Stricter | Workers' starts cost time, and peers share a tick as real ones do |
| `FleetTest` | Stricter | The old tests run on the old load, and three are new |
| `SourcesTest` | Stricter | It also refuses a screening for a specimen that the voters did not sign |
| `ManyWaitersTest`, `AlwaysOnTest`, `EarlierKeepersTest` | Cases went with their code | They were about 0.4.0's runtime, placement and keepers. `AlwaysOnTest` keeps its case for today's peers |
| `CrumbsTest`, `StandstillTest`, `EndlessChecksTest` | As strict | New arguments, and a topic's new name |
| `StormTest` | As strict | It only notes when it cancels. The first review judges what `LongStormTest` excuses with that |
| `Outbreaks` | As strict | The helper that forgot voters went with the message that listed them. A wait also ends once the job has |
| `LastTriesTest` | Stricter | A new test on three seeds. The old ones keep theirs |
| `RuntimesTest` | Stricter | It follows the runtimes, and demands that the oldest is refused |

## The new code

Reading found no wrong value and no loss.

| Find | State |
|---|---|
| A holder that reported the largest number there is made the sums above it negative. On real peers, `status` printed "Rework -9223371994810.7 s" | Fixed. An impossible figure counts as 0, and sums stop at a ceiling. All four cases of `TallyTest` failed before. A liar can still report any possible figure |
| A sweep takes known values from the last sweep, and asks only whether that one is in doubt. If the last had them from an earlier one, which has since come into doubt, nothing says so | Open. Deleting the output runs all rows again |
| Only keepers hold a stage back whose input may rest on convicted members. A peer that fetches the result does not ask. So one keeper that lies, or has not heard, can start the stage, and its result has no warning | Open |
| A stage that was submitted early relies on its input's one end. If a cancelled job gets [two](../docs/guarantees.md#a-job-has-one-end-which-never-changes), honest peers can disagree about a task that reads it, and be convicted | Open. It takes more lying keepers than a job withstands, or a restored grid |

- **Games.** A hand stores a bound for proofs only if no claim lies below it. A claim counts as a proof of 2^20 plies, and that height climbs through cut-offs, full searches and known refutations alike.
  A lying captain chooses the positions, but so could any lender of a probe. `takes_failures` leads only to the search alone, and tiles leave such a vertex out.
- **`quarry stop`.** It is the owner's own cancellation, signed with the key that derives from the root. Keepers accept nothing new. Only the root key can make the certificate that names the operator.
- **Rows.** A row's hash covers its task, the jar, the runtime, every input file and the ID of every input job. A damaged cache counts as absent, and a lower collusion is not used.
- **Results in Python.** The decoder gives only numbers, texts, lists and ordered maps, so the text is the same on every peer.
- **`Echoes`.** A packet is restored to at most 16 KiB, and copies only what it has had. Only a link that has agreed on protocol 6 sends one. No peer of 0.5.0 was run.
- **`FoldedItems`** inflates only what it deflated, and charges an asker for the whole size. **A specimen's refund** is at most what that trial was charged.

Not read: the rewritten limits of an upload beyond their diff, pledges by speed, the bulletins' new field, and the page.
