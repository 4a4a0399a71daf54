# Right programs with memos were refused

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** An independent tester (a model) found these. Release 0.2.0 ran the first three.

| Program | Cause | Fix |
|---|---|---|
| catches an exception from a miss, then uses scratch space | the miss went on counting as running | each handler ends the misses that the throw has left |
| uses any memo, and changes the entries of its own map in a continuation | every entry might have been a static map's | the entry is looked up in those maps |
| takes a slot's record apart with a pattern, while another waiter changes the component that it ignores | the pattern calls every accessor | an accessor whose value is unused reads nothing |
| a map of maps as a memo | each row counted as a value that changes | `MemoRows` reads it as one table |
| `if (PRIMES.isEmpty()) …` | only a variable could be set on first use | a collection can too |
| `for (k = F.size(); k <= n; k++) F.add(…)` | `k` showed the size | it is proved to follow the size |

**Test.** `MemoThrows`, `EntriesWithMemo`, `SlotRecordPassed`, `MemoNested`, `InitIfEmpty` and `GrowList` in `memos.java.txt`. Beside them are look-alikes that must fail, such as a throw that leaves an entry marked.

**A wrong answer that this widened.** An independent tester (a model) then found that `long last = 1; for (k = F.size(); k <= n; k++) F.add(last *= 2)` passed for a memo, and gave other values than plain Java. The `while` form did so in 0.2.0 too. Nothing looked at what the loop carries from turn to turn, or out, which shows where it began. Such a list is no memo now, and fails at its line, if the loop writes a local variable that a later turn or later code reads (`CarriedLocals`), uses a changeable object made before it, or uses the size at which it began. The `Grown…` cases in `statics.java.txt` show it. The cost: a loop that only reads a local collection made before it fails too; make that a static constant.

**Left.** A row that is made with `containsKey` and `put` still fails, at its line. So does a `LinkedHashSet` as the key where the value ignores its order, which nothing here can prove.
