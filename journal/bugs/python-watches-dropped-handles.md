# Python went on watching handles that were dropped

**How it showed.** After 600 calls of `job(id).status()` for one running job, the `result()` of a small job took 35 s, not 0.2.

**Found by** an independent tester (a model).

**Cause.** The queue of watched jobs held every handle until its job ended, and each turn takes 2 s.

**Fix.** The queue holds a handle weakly, unless it has a callback.

**Test.** `test_a_dropped_handle_is_watched_only_if_it_has_a_callback`.

**Cost.** None. Handles that a program keeps still take a turn each, even for one job.
