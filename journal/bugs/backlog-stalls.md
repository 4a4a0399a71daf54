# A backlog of saved jobs stalled the grid

**How it showed.** 1,000 jobs of 20 ms were saved while every machine was paused. Three minutes after the cores came back, 83 had ended. No peer was lost, and no client asked anything.
The peers' threads were 85% busy. With 2,000 such jobs on ten peers with half a core each, none had ended 33 s after the cores came back.

**Found by** a model tester, on real processes.

**Cause.** Each event of the work core walked every kept root several times: for the offers, the calls, the run queue and the memory budget. The events also grew with the jobs,
since each root asked for its holder every second, and `CoreRequests` remembered 32 jobs and called again for the others. Each seat had two ticks a second, and a roll call every 30 s.

**Fix.** A keeper offers 24 roots at a time, and the rest are in no walk. A seat with nothing to decide rests. [The design](../backlogs.md) has the rules and the figures.

**Test.** `WaitingRootsTest`, `BacklogTest.seatsThatWaitCauseAlmostNoTraffic`, and the audit's `backlog`.
