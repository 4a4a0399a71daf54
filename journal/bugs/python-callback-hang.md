# Python callbacks that waited for jobs hung the client

**How it showed.** Forty callbacks that each waited for another job stopped every future of the process for good.

**Found by** a review of release 0.2.0.

**Cause.** Callbacks ran on the 32 threads that watch jobs.

**Fix.** A job's end is set, and so its callbacks run, on a thread of its own.

**Test.** `test_more_callbacks_than_watchers_may_each_wait_for_a_job`.

**Cost.** One short thread for each job that ends.
