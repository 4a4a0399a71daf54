# `list --all` left running jobs out, and did not say so

**How it showed.** Of 660 running jobs it listed 539 as if they were all. `stop` then said that the start of another's ID belonged to no running job.

**Found by** a model tester, on real processes.

**Cause.** A keeper's report has 256 KiB, and dropped what did not fit. All keepers dropped the same jobs.

**Fix.** The gateway gives each keeper another place in the ring of IDs to start from, so eight reports hold 2,048 jobs between them. A report has the IDs of all that it leaves out. The list says how many it lacks, `--json` has their IDs, and `stop` knows them.

A larger report would have been simpler. But a member may ask each peer for one report a minute, so that would have raised what one member can cost the others fourfold.

**Tests.** `UsageSurveyTest.aBacklogIsListedWholeThoughNoReportHoldsIt` and `jobsThatNoReportHasRoomForAreNamedByTheirIds`.
