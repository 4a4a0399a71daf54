# The review of tests that changed with warrants, teams and merged recursions

A reader who wrote none of those changes went through every test that was changed or deleted after e7896d24, and then read the new mechanisms.
[The earlier review](changed-tests-0.6.md) covers the rest of 0.6.0. Verdicts come from reading, unless a row gives a figure.

## Finds

| Find | Evidence | State |
|---|---|---|
| A cancelled step left a short level in its worker. That worker then gave up runs that others solved, and honest peers were convicted | The convicting proof's "lie" hashes to a run that is given up. In one JVM, 8 of 12 cancels spoilt the level | Fixed. `MergingTest.aCancelledStepLeavesNoShortLevelBehind` failed before |
| [A job's tables outlived its classes](bugs/tables-outlive-their-classes.md), which gave a wrong value with no error | On a real worker | Fixed, but for the kept worker of 0.5.0 |
| A lender that named any defaulter in advance was never doubted | The liar of `DroppedLoansTest` made a job take 7.6 and 7.0 times its work, on two seeds. Without that field it took 2.05 | Fixed: only a lender that rests is excused, and it is marked. `norDoTheyIfTheLiarBlamesAnotherInAdvance` holds 2.15 |
| A lender that blames another only after its default, or rests just in time, gets marks in place of a default. True loans buy marks off | Marks alone gave 2.25 and 2.38 in that test. No liar that buys them off was run | Open |
| One hand can end a team. Its ration of claims grows with the seats that it says it has. Enough claims of the largest effort raise the least effort past what a proof allows, and the search goes on alone | By reading `Hands.floods` and `Claims.add` | Open, and only time |
| A loan of a part of a game's proof can carry the plan's whole cut, of up to 400,000 choices, until that is deposited | By reading `PlaceLoans` | Open, and only traffic |

Wrong guesses about the first find: a lost cut, a key that two jobs share, and a table that a given-up run had spoilt. Runs in one JVM ruled out the last two.
Hashing the two candidate answers against the proof settled it, and should have come first.

A liar that floods a holder with 1,100 invented defaulters, to push its own record out, gained nothing (2.03 and 2.02).

Reading found no wrong value and no honest conviction in a game's conference, plan, proof and seats, the scout, partial trees of inputs, or the draw of checkers.
An asker must say that it takes deflated parts, so a peer of 0.5.0 gets plain ones. No such peer was run.
Not read: a team's dealer and audits, the search for hosts, the Python runtime, and programs with a `main`.

## Weaker

| File | Why |
|---|---|
| `SimProcess` | Only worlds with the beat share one tick, as real peers do. With a shared phase `FairSharesTest.fiveResearchersShareSixteenCores` gave its author 0.794 for 0.8, so it passes on a simulator that differs from the product |
| `DeckTest` | A host that claims four cores gets four turns. The new test pins that, and `DrawsTest`, which bounds a liar's share, does not reach it. The deleted test was only of crews |
| `FewFetchesTest`, once `CrewsTest` | A checker counts as a host from its second request, where it had to be on a quarter of the ring. The bound on panels keeps hosts under half of the grid. The bound on a flood is twice as strict |
| `RivalsTest` | A task whose lender has just handed it on now counts as an orphan. That is what the test's text excuses, but it also enlarges the set of which a tenth may be taken |
| `OutbreakTest` | `norIfSoManyKeepersThenRestartInTurn` waits up to 20 s for all self-tests, where 10 s had to do. Its assertions are the same. The forged recalls are stricter: two alarms no longer suffice |
| `boundary.txt`, `ToolchainTest` | A program with scratch data in `thread_local` gave 10. It now fails at the line unless its author names that data, which is a change of the product |

## As strict, or stricter

| File | Verdict | Why |
|---|---|---|
| `KeptWorkTest`, `HomesTest` | Were weaker, and are restored | They allowed an old job to lose 45 s where 15 had held, and a third as many deposits. The pace is now capped, the old limits are back, and old jobs are held to them too |
| `DroppedLoansTest` | Stricter | It bounds work in place of offers. The old code takes 4.78, 3.82 and 3.12 times the work, and the new 2.05, 2.04 and 2.04 |
| `EndlessLoansTest` | Stricter | An expected failure now passes. The guard that the lie was believed fell from 4 to 2.5, still above honest work. The deleted test counted appeals |
| `RepeatedSearchesTest` | As strict | It lost its only sign of the trigger with a counter. It now shows that several peers ran the dropped tasks |
| `HiddenOutbreakTest` | As strict | Two triggers are forced, one of them of an expected failure. A plotted recall needs three alarms |
| `ProfileTest` | As strict | It forces the recovery that it had by its timing |
| `TeamTest`, `Squad` | As strict | The unaudited lie is forced to come first, with the same assertions |
| `DoublingGraphTest` | As strict | Its liar no longer throws, and must still have lied |
| `DeliveryTest` | As strict | Links now last ten minutes, which it pins from both sides |
| `ForgettingTest` | As strict | The new exception is bounded, and is not about jobs |
| `CrewTest`, `ChoosingTest`, `UnlistedTest` | Deleted with crews and arcs | The bound on registrars that are asked was of draws from arcs |
| `ClaimsTest`, `SearchTest`, `Crowd` | As strict | Names and helpers |
| `ApiTest`, `PageTest`, `VolunteerTest`, `SweepTest`, `JobInputsTest`, `BlobStoreTest`, `RecallTest`, `FewStartsTest`, `GraphsTest`, `streams.cpp` | Stricter | They gain tests or assertions |
| `SimNetwork` | As strict | A deflated answer counts as it is. A token that stands for a chunk is too short to be deflated |
| `Daemon`, `Host`, `RandomStealing` | As strict | The real peer's tick, a listener, and the methods of crews |
| `LabPeer` | Stricter | Its liars falsify claims too |
| `audit/PROMISES.md` | As strict | Links, and limits that were mended. The entry on crews now says that a checker never picks its tasks |
| `benchmarks/README.md` | No measure changed | But the lab's peers no longer fork, like a release's and unlike a checkout's. That helps their figures |
