# `leave` deleted a database that was set aside

**How it showed.** A `damaged.db` had the only copy of a result, and `leave` deleted it with no `--force`.

**Found by** a model trying other systems' public reports, on real processes.

**Cause.** It asked only about the live database, and took a stopped peer's damaged one for empty.

**Fix.** It refuses until such files are moved away.

**Test.** `VolunteerCommandsTest.aDamagedDatabaseIsGivenUpOnlyByForce`.

**Cost.** None.
