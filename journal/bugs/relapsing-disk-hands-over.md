# On six members, a disk that keeps relapsing has its jobs handed over again and again (open)

**How it showed.** One keeper's disk was full for 20 s in every 30. In 15 simulated minutes its job had 60 hand-overs. With a sync of 16 s it had 19. With 5, 7, 8 or 9 members it had at most one.

**Cause.** With six members the sixth seat is a spare, and there is no heir. The seat is vacated when its keeper is away, and filled as soon as that keeper passes one trial.

**Why it is open.** The job ended rightly each time, but every hand-over lengthens its record. A rest that doubles with each relapse would cure it, and would keep the only spare out when the next keeper is lost.
That trade needs the storms.

**Test.** `BadDisksTest.aDiskThatKeepsRelapsingCostsFewHandOvers` is expected to fail.
