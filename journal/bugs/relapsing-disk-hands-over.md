# On six members, a disk that kept relapsing had its jobs handed over again and again

**How it showed.** One keeper's disk was full for 20 s in every 30. In 15 simulated minutes its job had 60 hand-overs. With a sync of 16 s it had 19. With 5, 7, 8 or 9 members it had at most one.

**Found by** a model testing disks, in the simulator.

**Cause.** With six members the sixth seat is a spare, and there is no heir. The seat was vacated when its keeper was away, and filled as soon as that keeper passed one trial.

**Fix.** After a relapse a peer declines vacant seats for 30 s, doubling to an hour. An invitation says whether a keeper is lost, and then the peer accepts at once, so the rest never keeps out a spare that is needed.

**Test.** `BadDisksTest.aDiskThatKeepsRelapsingCostsFewHandOvers`.

**Cost.** The job has five keepers during the rest.
