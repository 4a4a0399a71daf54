# One keeper could make a result expire within an hour

**How it showed.** A job outlived its eight first keepers. The keeper that saw its end first dated that to 1970, and gave it to all the others before they had decided. Two hours later no peer had the result.

**Found by.** Asking what a member could do by handing an end back, and then the simulator. A keeper's own copy of a record takes the same path, and did so in release 0.3.0.

**Cause.** The retention counts from the date of the end, which nobody signs. The latest claim wins, but that helps only if some honest holder has a true date, and here none had. First keepers keep a record until their tokens lapse, which hid it.

**A wrong guess.** The first two tries passed: one had the first keepers, and the other waited only for the hour for which any new record is kept.

**Fix.** A peer that has a job as running dates the end to when it learns of it. Its date then spreads as the latest claim.

**Test.** `BackdatedEndTest`.

**What failed.** The first fix believed any date after the peer had stored the running job. So a job that ran for longer than the retention could still be made to expire at once.

**The price.** A keeper that sleeps through the end starts the retention again when it returns, once.
