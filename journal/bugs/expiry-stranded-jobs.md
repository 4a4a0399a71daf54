# Memberships that ran out together stranded saved jobs

**How it showed.** Six of fourteen always-on members had the same last day, and were not renewed. They took seats up to the end, and fell silent in one second. Three of twelve jobs had four of them as keepers, and were stranded.

**Found by** a model tester, on real processes.

**Cause.** Nothing among the keepers looked at a date before it had passed.

**Fix.** In its last hour a peer acts as it does before a shutdown, but goes on running: it calls itself unsteady, has its seats handed over, and vouches for no copy, so the next peers take its results. It does so only if a quorum of members outlast it by an hour, or a grid that expires as a whole would pass its jobs round for nothing. If those are too few for a committee, it still takes seats in new jobs, and yields them at once.

Having the other keepers judge each other's dates was the other choice. It needed new rules for a fair hand-over, which keepers of 0.6.0 would not have followed.

**Test.** `ExpiryTest`.
