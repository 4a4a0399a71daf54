# A liar filled an idle grid with a job that had ended

**How it showed.** From minute 17 of [the run on 1,000 processes](../fleet-on-real-processes.md), uploads slowed to a fifth, and tasks found no peer that served their inputs.
Laptops had 200 messages a second in place of 30, and the dedicated peers over 2,000, which is all that their threads can take.

**Cause.** A job of 1,800 CPU seconds had run its last step in minute 8. In minutes 17 and 18 it was hosted for 15,000 more, on over 800 peers, at depths that it does not have.
That is the mark of the lab's needless loans, which are the root at another depth. Two jobs that were still open got about 40,000 s likewise. Each copy spreads in tiny steps, whose messages all cross the steady peers.
A peer asked whether a job had ended only if it kept another waiting, and on an idle grid none does.

**Wrong guesses.** The first was the steady volunteers' caps, which were reached in the same minutes. The second was the limit on short reads, past which a step fetches a whole chunk.
With a tenth of that limit, 80 simulated peers did move about 40 times as many bytes in chunks as in ranges. But 300 never reached the real limit, and a queue in its place changed nothing, so it was left out.

**Fix.** A peer asks after each two minutes that it has run a job. That costs one small message to one keeper in a large grid.

**Test.** `EndlessLoansTest.anEndedJobDoesNotKeepAnIdleGridBusy`. Before, all eight peers were still busy after ten minutes.

**Left.** Each peer still loses those two minutes, which is about as long as that job ran here. Needless loans of a job that is still open have [no bound across the grid](../credit.md#still-open).
