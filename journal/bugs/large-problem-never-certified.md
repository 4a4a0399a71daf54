# A search whose problem held a large map was never certified

**How it showed.** It took 2 s under `quarry run`. The grid stood idle with "checkers could not repeat its result".

**Found by** a review of release 0.2.0.

**Cause.** Job code runs while a problem is unpacked, such as a key's `hashCode`. That fuel counted against the check, but was not in the holder's claim.

**Fix.** A step's fuel includes the unpacking. Its clock starts after a few times that long, so that it is not cut before it has done any work.

**Test.** `Closed` in `SearchEndsTest`. On 8 peer processes the first reproduction now ends rightly in 2 s.

**Cost.** Searches with large problems take longer steps.
