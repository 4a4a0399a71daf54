# A job that had waited for disk room took minutes to end

**How it showed.** After three minutes with every disk full, 4 seeds of 12 took 69 to 95 s to end once there was room. Found in the
[check of changed tests](../changed-tests-0.3.md).

**Cause.** No peer had been able to store a task's data, so it had to be made again. That starts when the task's lender tries the task itself,
which it did only once its last loan had come back. But after hand-overs, two holders can each have lent the task to the other, and neither
gives it back. Every backup said that nobody served the data, and that word was dropped while another loan stood.

**Fix.** If a backup says so and no holder is past the first step, the lender tries the task too. The other loans stay.

**Test.** `FullDisksTest.aJobThatNoPeerHasRoomForWaitsQuietlyAndEndsOnceOneHas` now demands 60 s on 20 seeds.

**Cost.** A backup that lies can make the lender run a step that is already late.

**What failed.** A longer deadline for holders that await checks mended seed 2 by chance, and seed 3 still failed. Two holders can still
wait for each other until a backup is due.
