# `result --partial --output` wrote an outcome that is not final to the final file

**How it showed.** By reading: the manual promises `FILE.not-final`.

**Found by** a model that read the clients.

**Cause.** Only the whole value had that rule.

**Fix.** The parts have it too.

**Test.** `StrandedJobTest`.

**Cost.** None.
