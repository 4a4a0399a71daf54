# A false value won while its panel still sat

**How it showed.** Two faulty machines certified a false value and left. A third differed from its checker, and the requests for a panel were lost. After eight steps the job ended with the false value.

**Found by** a model reviewing the quarantine, in the simulator.

**Cause.** The keepers' wait had a fixed end, so that no liar could hold a job. A party also gave a dispute up after one panel, even if that had split, met only silence, or had no room to start. Its notice was sent once.

**Fix.** The wait goes on, for up to an hour, while someone honest is at work on it: over f members, or the keeper itself. Halfway to the old limit a keeper asks every informant, and runs the item. A party gives up only when all but f members have voted, or have refused for a minute. Notices are repeated.

**Rejected.** Doing the job again when a dispute lapses. With no verdict nobody can be screened out, so the second run is as likely to be wrong as the first.

**Test.** `HiddenOutbreakTest.theEndWaitsForAsLongAsNoPanelSits`. Two tests in `OutbreakTest` hold the limits for disputes that nobody honest pursues.

**Cost.** A minute for a job with a liar, if too few members give cores for a panel and others are idle. f + 1 plotters can hold a job for an hour.
