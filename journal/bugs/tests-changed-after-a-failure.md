# Fault tests that were changed or deleted with no second reader

From the list of known bugs. Each was read again.

| Change | Verdict |
|---|---|
| The `search` scenario lost its further liars (43f893c) | Wrong: the failure was a bug, in which a shunned peer failed a good job. They are back |
| `needle` draws its pair again if the task's peer is a newcomer (1d730e3) | Sound: that model never lists newcomers. `WholePeersTest` now has one whole newcomer find another's task |
| `SearchTest` gave games a longer tick (a910233) | Sound: the same commit made games cut less eagerly. The test still demands that its games are cut, and its cyclic games include seed 46 |
| `BusyCoresTest` was deleted | Its demand on the express lane is in `SchedulerTest`. The other was about held reports, which no longer exist |
| `ReporterTest` was deleted | All of it was about held reports |
| `WorkerRunTest` was deleted | A worker no longer goes on unasked. `ProcessWorkersTest` has the bound on fuel and the begun step |
| `ApiTest.aLaggingKeepersAnswerIsNotSentAsALargeResult` was deleted | The route no longer asks a second time, so no older answer can come between |
