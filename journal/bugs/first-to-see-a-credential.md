# The first machine to see a credential paid for it

**Seen.** Three runs of `fleet` with 10,000 peers and one seed had 11,828,999, 11,828,997 and 11,828,996 events after 30 s.

**Cause.** Simulated machines share one map of verified credentials, which was safe because a hit and a miss give the same answer. Then `fleet` began to charge 220 µs for each signature
that a machine verifies. A miss now cost 440 µs of simulated time. When two lanes met a credential in one window, the threads decided which one paid.
The tests of one trace on any threads have at most 60 peers, where that is rare.

**Fix.** A machine's credential is put in the map when the machine is made, so nobody pays, as the manual always said. `ParallelWorldTest` compares the first machine's time with the next one's:
660 against 220 µs before. The race was found by reading, and the three runs were not repeated on the same protocols.
On later ones, 100 s of 10,000 peers with churn and no jobs gave one trace on two threads and on five.

**The kind.** A cache that lanes share must not change time either. `Rosters` does, and so each lane has its own.
