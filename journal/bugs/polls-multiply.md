# Each late reply started another polling loop

**How it showed.** One client sent 2,745 polls in 30 s. It was on the list of 0.2.0's known bugs.

**Cause.** A timeout moved on to the next gateway, and so did the reply when it came after all.

**Fix.** Tries are numbered, and each can end only once. That holds for all of a client's calls.

**Test.** `ClientLoopsTest.aLateReplyDoesNotStartASecondRoundOfPolls`.
