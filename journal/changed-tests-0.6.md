# The review of tests that changed for 0.6.0

A model that wrote none of the changes read each test that was changed or deleted since 0.5.0, and then five changes that could give a wrong value, a loss or a breach of isolation.
It ran only the tests and simulations that are named here.

## Tests that had become weaker

| Test | What was lost | Restored |
|---|---|---|
| `CommandOrdersTest.inRandomOrders` | `renew --all` with a peer asleep now says "not yet safe", and the test then expected nobody to be renewed | Yes |
| `StrandedJobTest.revokingAVoter...` | It ignored the status of `revoke` | Yes |
| `OutbreakTest.tasksAndValuesThatTravelAsPayloads...` | It asked that one peer hear of the bug, where it had asked that of 18 | Yes, for the recall |
| `HiddenOutbreakTest.aDisputeOnALargeItemOutlivesABlackout` | See below | As an expected failure |
| `CostOfAConvictionTest` | Two expected failures became one, whose second half does not run while the first fails | No. Neither half was enforced |

**The blackout test passes because it changed. The system was not mended.** The old test did not force a dispute, and the new one does, so it is stricter about what its name says.
But a blackout half a second after the faulty run, and before its check, still gives a wrong value, on both seeds that were tried. That takes three machines with one bug and no contradiction, which 0.5.0 listed as a known issue too.
`soDoesARunWhoseCheckHadNotComeBack` now keeps it in sight. The old test also passes today on the seed that failed, only because the dissent now comes sooner there.

## Tests that changed for good reason

- **`LongStormTest`** excuses a job that it cancelled itself, if a keeper dropped it over a retention later. The protocol page of 0.5.0 stated that drop, and `HalfSavedTest` demands it.
  The test trusts the keeper's word that it had no quorum.
- **`OperatingTest`** and the rest of `CommandOrdersTest` accept "not yet safe" only while a peer is stopped, and still demand that nothing is undone.
- **The other tests of shared bugs** all still assert the right value. Two went with the proofs of outbreaks, and `oneMemberRecallsNothingAndClearsNobody` holds as much for recalls. `CostOfAConvictionTest` is stricter.
- **The corpus, `AttemptTest`, `OrderedAnyTest`, the cases of C and the tables** changed with meanings that the changelog names. Four programs now accept another order of an `any`.
  One expected failure, for equal default texts, became a test that pins the collision. Tables such as `1.000` over `2.500` get a stated reading where they were refused.
- The tests of 0.4.0's peers went with the code for them. The audit judges the same rows as before.

## Two tests that were replaced after that review

- **`CostsTest.aResearchersFirstJobWaitsForWorkersToStart`** predated the spare worker, which took the wait from at least 300 ms to 49 ms. It keeps its limits, on machines that start no spare. A second test demands that a spare saves the wait.
- **`CrewsTest.idlePeersGoToTheJobsWithLittleCode`** judged about eight loads on one seed, and its seed went from 5 of 8 to 3 of 6. It now adds up seeds 1 to 4, and demands over three quarters where it demanded over half, since half is reached with the mechanism off.

| Loads of jobs with little code | Seeds 1 to 4 | Seeds 1 to 20 | Single seeds with over half |
|---|---|---|---|
| 0.5.0 | 32 of 40 | 160 of 190 | 18 of 20 |
| 0.6.0 | 26 of 30 | 162 of 174 | 19 of 20 |
| The size of code adds nothing to the cost of joining | 19 of 28 | not run | 3 of 4 |
| Nor does it make a stranger's fetch less likely | 23 of 40 | not run | 3 of 4 |

## The changes

**Recalls.** No way was found for a step to stand on untested voters alone, but for the cases that [the manual](../docs/trust.md#machines-that-share-a-bug) lists.

- [A job with over 24 convicts could never end](bugs/peers-keep-different-recalls.md). That is fixed.
- **One lying keeper could have all finished work done again,** after any conviction. It tells one honest keeper that it has failed the test, and adds an alarm with no passes to that keeper's early one.
  On 20 simulated peers with nobody absent, a job took 221 s in place of 132 s, and 71% of it was redone. The value was right. Each honest keeper gives one early alarm, which bounds it.
  In 0.5.0 the liar needed the convict's answer for that. [That is fixed](recalls.md#three-alarms).
- **The defence is weaker in one case.** Once a job has 16 convicts, nobody is tested on a later one's task. In 0.5.0 the latest specimen was always run, and a second faulty machine proved an outbreak. The manual says so.

**The shared rewriter.** It keeps no state between jars, and ends at any refusal, exception or lack of memory, so one jar cannot change another's classes.
A jar that never finishes costs the others up to 20 s of a shared process, and they then rewrite for themselves. That time is charged to no researcher.

**Canonical hashing.** No field of a hashed message has been removed since 0.5.0, and keepers sign a motion's meaning and not its bytes. So the new fields of a fact cannot split a mixed committee. This was read, and no stored data was opened.

**Mixed grids.** Specimens do not cross between the two parts, and a panel is drawn from one part, however small. Both matter only with over f members who agree. The manual now says so. No test has a liar in a mixed grid.

**Few starts.** No way was found to starve a researcher, since a worker that is in use gives way once in ten starts' time. Two things bend the rule that a checker never picks its tasks, and neither helps f liars or fewer.

- A peer that falsely says it is warm can get all the checks of a chosen researcher's small jobs.
- The request for bids on a step of over 35 s names that step, and the lowest bid wins.

The same f + 1 warm peers also serve one small job after another. The odds for each job stay as they were, but a pair that shares a bug spoils the whole series.
All tests of liars run with free starts, and so without the draw from warm peers. `RareBug` ran with both, on 20 peers of which 3 were faulty, with 40 tasks of 250 ms and a bug in a tenth of them.
Of 300 jobs, 5 were wrong with free starts and 6 with starts of 0.5 s. Nobody had been caught in any of those.

**Changes that came during the review.**

- Counting any setter as seeding had made a marked die silent again: after `setSides(1000)`, eight tasks all drew 674. [That is fixed](bugs/marked-generator-repeats.md).
- `IsolationTest` and `ProcessWorkersTest` now get stuck in a pattern's compiler, since a search of a text heeds a pause. They still demand the worker's end, so they force their trigger.
- A long step's backup answers a check only if the job, task, cut and advice are the same and the fuel fits. The scan of canonical bytes falls back to the writer for anything else. No fault was found in either.

## A second reading, of the scenarios and the audit

Another model read the smaller changes to the simulator's tests, the fleet's scenario and the audit. It had written one line of them, `&*part` in the audit's C job.

- **P54 had lost its clause that one member alone cannot cause a redo,** together with the row that listed the exception. The list of promises has that row again.
- **The audit's sweep** judges an unfinished rerun by its new rows. It does not check that the earlier output is still whole.
- **`fleet-heavy`** has the load of the earlier `fleet`, but now pays for workers' starts and ticks as real peers do. Its figures do not compare with 0.5.0's.
- **`SignedBodiesTest`** pins four new fields. Its comment now allows new fields in graphs and items once the protocol is raised, since two protocols share no work.
- The other removed lines were renamed calls, or tested 0.4.0's peers.
