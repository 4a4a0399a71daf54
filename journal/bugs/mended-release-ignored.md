# A peer ignored the mended release for a day

**How it showed.** It was published during the bad one's trial.

**Found by** a model testing upgrades, on real processes.

**Cause.** Any failure barred whatever was published before it.

**Fix.** A failure bars only its own version.

**Test.** `UpdateTest.aFailedReleaseHoldsBackNoOtherThatWasPublishedDuringItsTrial`.

**Cost.** None.
