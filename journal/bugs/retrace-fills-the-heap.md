# The second walk of an endless probe could fill the heap

**How it showed.** In a game where a player may pass, the walk kept every answer that had taken over 64 visits, so its heap grew with the proof.

**Found by** a model, by reading, after [the fix](long-cycles-start-again.md) that made it forget the easier ones.

**Cause.** Only the easiest answers had a cap.

**Fix.** `Oblivion` keeps the latest 262,144 answers of each of five sizes. It goes by the walk alone, so all peers still find the same.

**Test.** `OblivionTest`.

**Cost.** A forgotten answer may be searched again. Positions on a cycle, or above one, must still fit in the heap together.
