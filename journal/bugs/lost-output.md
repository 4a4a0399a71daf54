# Output was lost with status 0

**How it showed.** With standard output on a full disk, `run`, `result` and `submit --detach` lost the value or the ID, and exited with 0.

**Found by** a review of release 0.2.0.

**Cause.** `PrintWriter` keeps its errors until it is asked, and nothing asked.

**Fix.** Every command ends with that check, and exits with 69 and a message. `submit --detach` then also prints the ID on standard error.

**Test.** `OutputTest.anAnswerThatCannotBeWrittenIsNoAnswer`.

**Cost.** A command whose reader closes the pipe early also says so.
