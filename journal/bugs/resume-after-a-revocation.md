# A resumed job lost its finished work after a revocation or a renewal (partly open)

**How it showed.** A job was cancelled with 113 finished parts. Its voters were renewed, and their old certificates expired. The resumed job started with none of the parts. Its value was right.

**Found by** a model testing the core, on real processes.

**Cause.** A new job counts no vote of a certificate that had expired or been revoked when it was submitted. The reader took the first such fact for a forgery, and dropped the rest of its ledger.

**Fix.** It leaves out only that fact. After one revocation, a resumed job of 60 parts now runs about 20, and ran up to 54.

**Test.** `KeptWorkTest.aVoterWhoWasRevokedSinceCostsAResumedJobOnlyItsOwnFacts`.

**Cost.** None.

**Still open.** Work whose voters' certificates have all expired runs again. Keeping it would let expired keys sign for a job that was submitted after their date, and so risk a wrong value to save time. It would also change the rule for counting votes, which is fixed.
`LapsedVotersTest` is expected to fail.
