# Backtracking, and graphs that each task resets, were refused

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** `board[r][c] = 'X'; …; board[r][c] = '.'` failed with "reads element 1 before this task has written it". `for (Node n : G) n.dist = -1` and `for (var b : BUCKETS) b.clear()` failed with advice to do what they did. The manual lists both kinds as running. A tester, which was a model, found them.

**Cause.** An undo was seen only if it stored zero, in the method of the first store. Scratch space could only be a field's own variable, collection or array, and nothing within it.

**Fix.**

- `Undoing` follows stores through helpers, and takes any fixed value for an undo. If the array does not hold that value to begin with, the load starts again with the other discipline. It remains a guess, and a wrong one fails at a line.
- `ScratchParts` applies the three ways of setting first to the fields of objects, and clearing to a table's elements. `UnsetParts` checks each way to such a part as the task runs. A part that anything else refers to, or that `clone`, the codec or a memo could read, must still be put back (`PartSurvey`).

Sixty-four model-written programs, aimed at the new rules, showed two silent differences that were older than them. Reading the code showed the third:

- An initialiser that runs late read scratch space by another field's name. Such space is now held to being put back.
- Scratch space was a memo's key, which the next task then overwrote. That task now fails.
- A static set was copied, and so hashed anew, after the task had changed one of its keys through another field. Such sets are now copied before the task gets any of their keys.

An independent tester (a model) then found that the wider guess broke programs that 0.2.0 ran: "fill the array, read it, mark one element" was taken for backtracking. Now a first store that sweeps the array, by a loop's counter or `Arrays.fill`, is undone only by another sweep, or as before by a zero in the same method. `FilledReadAndMarked` shows it. That zero must lie in a loop, or a sieve that ends with `PRIME[1] = false` is refused (`SieveThatEndsWithFixedStores`).

**Test.** `StaticsTest.scratchSpaceIsSetFirstOrPutBack`.

**Cost.** Until a task has set all its scratch parts, each use of one is a lookup in a table. The load walks the static objects up to four more times, and a wrong guess at an undo runs the initialisers twice.

**What failed.** No rule that a task can check alone admits both disciplines: the task that leaves an element changed and the one that reads it unwritten each look innocent.
