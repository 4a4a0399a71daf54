# `quarry_any` took the integer 1 for false

**How it showed.** Tasks gave `quarry_int(91 % d == 0)`, and the join was false.

**Found by** a model testing WebAssembly jobs.

**Cause.** A module's values have no types, and a join counts all but true as false.

**Fix.** A task or continuation whose value goes to an `any` is marked so, so that 0 and 1 become bools, and any other value but none fails. A continuation after each task would have halved the limit on depth.

**Test.** `BoundaryTest`, `truth-as-int.c`.

**Cost.** None.
