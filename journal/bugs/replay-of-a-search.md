# `replay --with` could not run a failure inside a search

**How it showed.** It was refused with "bytes follow a value", as in 0.2.0.

**Found by** an independent tester (a model), on real processes.

**Cause.** A search's task holds its nodes as bytes that number the problem's objects, and only plain tasks were translated.

**Fix.** The problem and the task's start are translated together, and a new search begins there. The task's paths and scores are those of the old rules, so they are dropped. That gives the whole search's value, or the score of the game's position that failed, and the command says which.

**Test.** `MendedRunTest.aSearchIsMended`, and the four cases on searches in `aMendGivesTheAnswerOrIsRefused`.

**Cost.** A whole branch and bound runs on one core. A failure deep in a game does not keep the first position, so it cannot give the game's score.
