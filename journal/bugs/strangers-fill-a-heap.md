# A stranger's loans and ledgers filled a holder's heap

**How it showed.** By reading: lists of lost payloads, cuts, hints and ledgers were capped in number and not in bytes. A reason of 16,000 characters from below made an honest holder's own report too long, and its lender dropped that.

**Found by.** The list of 0.2.0's known bugs. A checker's huge dissent was found by reading.

**Cause.** Nothing weighed what was kept on another member's word.

**Fix.** Each member has an allowance for loans (`Borrowed`), for deposits, look-ups, answers and hand-overs (`Allowance`), and for queued checks (`Backlog`). The stores of all jobs share 128 MiB, and the largest is emptied first. Only payloads that this peer failed to fetch count as lost. A long report is cut down, not refused. Of a dissent only the hash is kept until more than f have given it.

**Test.** `FactStoreTest`, `LendingTest.aReportThatALongReasonFromBelowHasSwollenIsCutDownAndKeepsItsLoan`, `CountTest.aDissentIsKeptWholeOnlyOnceSomeoneHonestMayHaveGivenIt`. The allowances of homes and of loans have no test of their own.

**Cost.** Work whose ledger is dropped is done again. Reasons are cut at 500 characters.
