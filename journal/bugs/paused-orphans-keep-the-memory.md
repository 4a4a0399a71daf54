# A job with `--memory` stood still for two minutes at a time

**How it showed.** Five long tasks on three peers ran nowhere, lost their steps, and did so again. From the list of 0.2.0's known bugs.

**Cause.** After a hand-over, the old holder's steps paused until they were adopted. They kept their memory, which the adopter's own step needed first.

**Fix.** A resting step goes on while another waits for its memory.

**Test.** `HungryJobsTest.aGridWithNoFaultNeverStandsStill`.

**Cost.** Such a step may be a copy of work that has gone on elsewhere.
