# A crowd of unfinished jobs kept its keepers too busy to end any

**How it showed.** Six real peers held 1,200 unfinished jobs, all admitted. After one restart every keeper's thread stayed full, and no job ended. Twelve peers that lost a pair left most jobs with their dead keepers. With no fault, 60 jobs ended in 90 s. In one run of the same restart, 0.2.0 was saturated for 20 s, replaced live keepers, and then recovered.

**Found by** a tester, on real processes. The simulator shows it too, since its messages cost time.

**Cause.** Four kinds of repeat grew with the jobs, and grew again when answers were late.

- Every seat with something pending asked all its keepers twice a second, and counted views and silence in those ticks. The repeats had more signatures than a peer remembers, so verifying them took over half of the thread.
- Every keeper of a root with no holder asked all the others each second.
- A peer whose thread lagged by 3 s thought that it had slept, and asked after the ends of all its jobs at once. That made it lag again.
- A gateway with a late answer asked more peers, every 0.8 s, for each job that someone waited for.

**Fix.** Seats and roots are ticked in turn (`Rounds`), up to 256 questions in a beat, so a crowd stretches the timeouts with the repeats. A stand that is the same as a keeper's last is not verified again. A peer that woke asks after 32 jobs a second. With over 64 calls open, a gateway repeats a waiting call's questions once, and then every 3.2 s. Votes, views and catch-up count as before.

**Test.** `CrowdOfJobsTest` counts each kind of repeat; all four tests fail without the fix. On real peers the 1,200 jobs all ended after the restart. Twelve peers handed 1,440 jobs over within 20 s of each lost pair, and all ended.

**Cost.** A keeper with more than about 36 jobs that need attention at once takes them in turn. Its timeouts, and a later keeper's turn to lend a root, then grow with their number.

**What failed.** Questions to dead keepers used up the budget too. A second model tester lost two of five members with 480 jobs, and a restart 25 s later stranded them all, since no seat had been vacated yet.
Only questions to live keepers now count (`questionsToTheDeadDoNotPutOffTheVacatingOfASeat`). That case and the first then passed on real peers.
The price is that one restart among six peers with 1,200 or 1,440 jobs sets off hand-overs again, which keep all cores busy for about 40 s, where it was 20 s.

**Left as it is.** Each event of the work core still walks all of a peer's jobs. That makes a crowd slow, about 20 to 40 tiny jobs a second in these runs, but it does not feed itself.
