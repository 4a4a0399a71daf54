# `bestMove` gave the last move for the first

**How it showed.** In a game where the start's `atLeast` was above every move's score and a line could repeat, the move was one that lost.

**Found by** a model that wrote a researcher's jobs.

**Cause.** The walk of an endless probe used the start's `Visit`, and left another position's bounds in it.

**Fix.** It has its own.

**Test.** `SearchEndsTest`, `StandPat`.

**Cost.** None.
