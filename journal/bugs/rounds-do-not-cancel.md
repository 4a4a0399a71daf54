# With a long shared task, any and first stopped cancelling

**How it showed.** Iterative deepening that took 4 s under `quarry run` had no end in 330 s on a grid.

**Found by** a review of release 0.2.0.

**Cause.** Rounds are a second engine for shared tasks. A round waited for every call that it had spawned, also those that `any` or `first` no longer needed.

**Fix.** Rounds no longer carry `any` or `first`, and hand such a job back to the plain recursion, which cancels. Only a round's first call may run without a budget, since a failure can make the others needless.

**Test.** `Deepening` in `SearchEndsTest`. On 8 peer processes the first reproduction now ends rightly in 3 s.

**Cost.** Under `any` and `first`, long shared tasks meet only on one machine, so several peers may run the same one.
