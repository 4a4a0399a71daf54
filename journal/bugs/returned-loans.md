# A thief could live on new deadlines

**How it showed.** By reading: a task that is given back is on offer to anyone, and each loan has a new deadline. While its lender had no free core, one thief could take it again and again.

**Found by.** Reading the code, with the question of what one member can still do.

**Cause.** Earlier holders were passed over only for a backup or after trouble, and were forgotten by the time since they got the task.

**Fix.** From its fourth loan a task goes to a member who has not had it lately. The last one is forgotten 10 s after it gave the task up.

**Test.** `LendingTest.aHolderThatKeepsGivingTheTaskBackWaitsItsTurn`, and the lie `RETURNED_LOANS` in `LiesTest`.

**Cost.** An honest peer that has returned such a task may wait 10 s to get it again.
