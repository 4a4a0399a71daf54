# An honest lender was named a defaulter (open)

**How it showed.** `WarrantsTest.aMembersMachinesPassDemandsOn` expects no overdue warrant among honest peers. It held on its own seed, and failed on three of seven others.

**Found by** a model, when a change to the order of tasks moved that seed.

**Cause,** on the one seed that was traced. For 1.3 s a lender had no lender of its own that waited, so it could not pass a demand on, and rested. Its holder took the silence for a default. The cost is small: two round trips for each of that member's loans, until the warrant comes.

**Fix.** Taken back. In eddf4b7d and 8c6c6894, a lender that rests got the lesser mark of an evasion, and was asked afresh once it woke. That mended the traced case.
But on seed 11 of `WaitReasonsTest.noFaultLeavesAWaitUnexplained` a job then stood still for 7.7 s with no reason given, which was not traced.

**A second cause is mended.** A root waited a minute for its checks, and so got backups until each keeper had three loans. One keeper lent a fourth, which the others had no room to follow.
Its holder had only one keeper's claim, and named that keeper a defaulter. A keeper now offers idle cores no such fourth loan. The same test failed without that, on its own seed.
