# Advice walked the whole proof again in every step

**How it showed.** A game of 1,610 positions that took 13 s under `quarry run` used 332 CPU-seconds with no end.

**Found by** a review of release 0.2.0.

**Cause.** To write its advice, each step called `moves` on all of the proof below it, also on what the table had answered.

**Fix.** Advice may cost about as much as its step did.

**Test.** `LongGame` in `SearchEndsTest`. On 8 peer processes the first reproduction now ends rightly in 11 s.

**Cost.** A checker may get less advice.
