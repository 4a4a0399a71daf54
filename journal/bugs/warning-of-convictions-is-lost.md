# Three ways of reading a result lost the warning about convicted members

**How it showed.** A liar won a job at f = 0 and was convicted later. `--input-result`, an export, and `result` with a silent grid each gave its value without a word.

**Found by** a model testing the clients, on real processes.

**Cause.** Each passed on the job's record alone, and the proofs are beside it.

**Fix.** Such a result is refused as an input. The profile keeps the proofs with the end. An export has them too, as `quarry result 4`.

**Test.** `SuspectResultTest`.

**Cost.** Older releases cannot verify such an export. Its holder can still take the proofs out, since they came after the signatures.
