# A false "no solution" stood until all else was searched

**How it showed.** A search that takes seconds had its solution in the first thief's half. That thief hinted false, and the grid went on with a day of work.

**Found by.** Reading the code, with the question of what one member can still do.

**Cause.** A false outcome under `any` was certified only by a chance of 1%, or when the whole search came out false.

**Fix.** A hint is certified once its lender's task is 50 times as old as when the hint came, and two minutes more (`Standstill`).

**Test.** `HiddenSolutionTest`.

**Cost.** Searches of 7 to 28 minutes on 16 simulated peers spend up to 9% on checks, where they spent 1 to 2%. Games spend 6 to 10%, where they spent 6 to 7%. Shorter ones are as before.

**What failed.** The backstop at first doubted all hints after two minutes with no certificate. An honest search has none for far longer, so checks rose to 90% and its time doubled. And a search that has gone wrong still gets a certificate now and then, which put the backstop off.

**A second hole.** Once doubted, the task was ready again. But a lender with over 64 ready tasks leaves lost ones to thieves, and in a full grid none came. It now reads such a task's homes itself, and runs its subtree first.
