# Any member kept voiding a job's large results

**How it showed.** A stranger told the root's holder that nobody serves the payloads in its ledger. The holder made them again each second.

**Found by.** The list of 0.2.0's known bugs. The old certificate was found by reading.

**Cause.** Anyone's list of unserved payloads was believed. In the other direction, any holder's certificate was believed to mean that lost payloads had been made again.

**Fix.** The list only makes a root's holder fetch its outcome's payloads, once (`Delivery`). What it cannot fetch itself is lost. A payload that holders have offered twice in vain is made by the lender.

**Test.** `FalseLossesTest`, `FactStoreTest.anOldCertificateBringsLostBytesBackOnlyTwice`.

**Cost.** One more copy of the result, after such a message.
