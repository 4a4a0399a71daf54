# A confirmed renewal or release was lost if the peers crashed at once

**How it showed.** `renew` succeeded, and all peers were killed and started. They had the news but no files, so the member stayed expired.

**Found by** a model testing restores, on real processes.

**Cause.** A peer confirmed when the files were in its cache, which syncs after 5 s. Nothing waited for a bulletin's write either, a charter's included.

**Fix.** A peer syncs the files, then spreads the news, and confirms once that is written. It also says whether its charters are on disk, and commands wait for that.

**Test.** `PublicationsTest.aConfirmedPublicationOutlastsAPowerCutOfAllPeers` and `aPeerConfirmsNoCharterOrPublicationThatItsDiskRefuses`.

**Cost.** A command fails if no peer's disk takes its change.
