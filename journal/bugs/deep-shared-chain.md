# A deep chain of shared tasks took a round for each call

**How it showed.** A recurrence of 20,000 terms had no end in 60 s. As a plain task it took 9 s.

**Found by** a review of release 0.2.0.

**Cause.** A deep stack turned to rounds, and each round walked all open tasks to make one call.

**Fix.** Only a job's root turns to rounds, and only for a long call. Rounds count their own cost, and hand back for good once it exceeds the work that they gave out. A deep, light stack is left whole.

**Test.** `DeepChain` in `SearchEndsTest`. On 8 peer processes the first reproduction now ends rightly in 7 s.

**Cost.** Long shared tasks meet across peers only if the job's first step reaches one.
