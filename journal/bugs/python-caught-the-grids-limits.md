# A Python task could catch the grid's limits, and give a value

**Found by** two model testers.

**How it showed.** Under `except Exception`, a flood fill of 729 cells gave 0, and a function with a scratch file gave `None`. A task with 950 MiB of arrays was held for six minutes and then failed, with its whole sweep.

**Cause.** CPython allows 600 calls under WebAssembly. A refused write and a full memory were ordinary exceptions. The memory grew by copying, and from about 900 MiB the old and the new array did not fit in the worker's heap.

**Fix.** A task starts at 1,000 calls, or at its script's or parent's limit. `host.c` shows such errors to `_forbidden.py` as they are raised, which ends the task at the line. The last 2 MiB are kept for that.
A memory that grows past 384 MiB gets its full size at once.

**Cost.** A task of 400 MiB takes 1 GiB of its worker's heap, in C too.

**Tests.** "what only the grid forbids cannot be caught" and "a row that runs out of memory fails alone" in `scripts.txt`, and `test_differences.py` for jobs from files.
