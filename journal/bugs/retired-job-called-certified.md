# A retired or revoked job was called certified

**How it showed.** `result --json`, the HTTP API and the page gave `"assurance": "certified"` for a failure that keepers alone had decided.

**Found by** a developer (a model), by reading.

**Cause.** `assurance` was added to every outcome.

**Fix.** It is there only if the job ran to its end.

**Test.** `UpgradeTest`, on the retired job of a released data folder.

**Cost.** A script must not expect `assurance` in every failure.
