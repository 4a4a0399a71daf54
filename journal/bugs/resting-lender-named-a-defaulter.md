# An honest lender was named a defaulter

**How it showed.** `WarrantsTest.aMembersMachinesPassDemandsOn` expects no overdue warrant among honest peers. It held on its own seed, and failed on three of seven others.

**Found by** a model, when a change to the order of tasks moved that seed.

**Cause,** on the one seed that was traced. For 1.3 s a lender had no lender of its own that waited, so it could not pass a demand on, and rested. Its holder took the silence for a default. The cost is small: two round trips for each of that member's loans, until the warrant comes.

**Fix.** A lender that rests gets the lesser mark of an evasion, and is asked afresh once it wakes. The loan rests meanwhile, as before. A liar gains nothing new, since it already got that treatment by resting and blaming any other member.

**Test.** That case failed before the fix and passes with it. Its trigger still comes from its seed.
