# Two keepers whose disks hung stopped every hand-over

**How it showed.** `fsync` blocked on two peers. After two more losses, beside four idle spare members, a job could neither end nor be cancelled, while `status` said that six keepers answer.

**Found by** an independent tester (a model), on real processes.

**Cause.** Such a keeper went on answering the roll call, so it was never lost. But it signed no receipt, and a hand-over waits for all but the absent.

**Fix.** A keeper whose oldest write has not returned in 15 s sends no stands, and raises `disk_writes_failed`. The others then treat it as one that is cut off.

**Test.** `MuteKeepersTest.thoseWhoseDisksHangLoseTheirSeatsAndHoldUpNoHandOver`, and the next test for disks that go on again.

**Cost.** A keeper on a disk that takes over 15 s for one write can lose its seats. One with nothing to write is noticed only when it is next needed, so that hand-over takes about 20 s longer.

**What failed.** With 30 s, the first reproduction still failed, since its second loss came before the first hand-over. It did with 15 s too, since the others noticed only at their next roll call.
A hand-over that has lasted 15 s now asks after each keeper that has not signed, and the reproduction passes.
