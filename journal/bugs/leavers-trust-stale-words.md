# Members who left at once could count on each other

**How it showed.** In the simulator, the last two holders of a result left together over links of 1 s, and both erased it. And four keepers of eight, with no heirs, all left a running job.

**Found by** a model that read the code. Directed tests then showed it.

**Cause.** A leaver forgets what the others have said, and asks again. But a word that was still on its way, from before its sender began to leave, passed for the answer.

**Fix.** Each try to leave has a random challenge. A copy, or a keeper that votes and stays, counts only if its word echoes that. Of two leavers, only the first can then count on the other.

**Test.** `StaleWordsTest`.

**Cost.** Two fields in an inventory. A keeper that is catching up uses the challenge for that, so with no heirs it can leave only once it has caught up.
