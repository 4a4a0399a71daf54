# A revoked member's job ran for ever

**How it showed.** It stayed `running` with a false reason, and nobody could cancel it. So did the job of one revoked machine. It was on the list of 0.2.0's known bugs.

**Cause.** No peer runs such a job, and nothing ended it.

**Fix.** Its keepers decide that it fails as `revoked`. Each votes by its own charter, so one liar cannot end a job that way.

**Test.** `RevokedJobTest`.
