# Tasks that need over half a heap, and do not say so, were late

**How it showed.** Two such jobs on five peers with 512 MB took over the audit's 90 s, in both of two runs. Release 0.4.0 took 48 s.

**Found by** a model running the promise check: `python3 -m audit.promises --peers 5 --slots 3 --heap 512 --no-load heavy`.

**Cause.** Such jobs took turns in the annex step by step. Since a worker serves one researcher, each turn began with a new JVM and an untouched heap: 2.4 s or more, for a step of 0.2 s. A trace showed 15 starts on each peer.

**Fix.** A researcher who gets the annex goes first for ten seconds, while they have steps that can start. A new worker for the same researcher does not renew that, so one who kills workers keeps nobody out. The same trace then showed 9 starts.

**Test.** `ResearchersApartTest.theLargeHeapChangesResearchersOnlyAfterATurn` and `SchedulerTest.aWorkerThatWasStartedForAResearcherIsUsedUntilTheirTurnEnds`.

**Cost.** Another researcher's large step may wait ten seconds longer.
