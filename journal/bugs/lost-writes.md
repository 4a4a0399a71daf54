# Writes were lost with no failure

**How it showed.** A write through a map's entry, through one of two views, to a task's array that its continuation passed on, or to a slot's record of arrays did not reach whoever read next. A view that came back from a task no longer followed its original. The manual admitted the last two. It was on the list of 0.2.0's known bugs.

**Cause.** Each task has copies. The codec tied together only the views that it knew, and took the rest for independent.

**Fix.** A view that travels with its original is built on it again (`Route`). One that travels alone knows its original's label, and becomes the real view where they meet (`Families`). Copies that meet in any other way may not change, even for a while: model-written programs set an element, read the other view and set it back, so such writes are now reported as they happen (`Overwrites`, `Touches`). A slot's record is shared, but for components that only one waiter's code reads (`PartsRead`). A join's function counts as a holder of what it captures.

**Test.** `SharedObjectsTest`, and the generated programs of `PlainJavaTest`. `TravelTest` now demands the plain value of 14 views where it demanded a failure.

**Cost.** A waiter that passes a slot's whole record on counts as reading all of it, and then no other may change a part. Finding an entry's map searches all that the task was given. Each `set` or `put` tests one field of the meter.

**What failed.** Watching all of a slot's record would have failed a wavefront that works on its edges in place.
