# One exception under any took exponential time

**How it showed.** Subset sum with one throwing state ran 99 million tasks with no end. Without the exception it took 2 s.

**Found by** a review of release 0.2.0.

**Cause.** The table kept no failure, because a failure showed the depth of its caller, and `any` goes on after one.

**Fix.** A shared task runs at one depth wherever it is called, so its failure follows from its key and is kept like a value.

**Test.** `ThrowUnderAny` in `SearchEndsTest`. On 8 peer processes the first reproduction now ends rightly in 1 s.

**Cost.** Failures take room in the table.
