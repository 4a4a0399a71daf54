# One false hint hung a checked task for good

**How it showed.** A thief hinted at a solver's answer that no check could read, and left. The check gave trouble, and was tried again on the same hint for ever.

**Found by.** The list of 0.2.0's known bugs.

**Cause.** Only the inputs of a `then` were doubted when work had rested on them for long.

**Fix.** The inputs of any waiting task are. A task that keeps giving trouble also has its inputs certified, and drops a cut that it was only told.

**Test.** `UnreadableHintTest`. The first reproduction, on real processes, now ends with the right value.

**Cost.** A check that waits for over 10 s may have its solver run twice.
