# Right programs with memos were refused

**How it showed.** An independent tester (a model) found these. Release 0.2.0 ran the first two.

| Program | Cause | Fix |
|---|---|---|
| catches an exception from a miss, then uses scratch space | the miss went on counting as running | each handler ends the misses that the throw has left |
| uses any memo, and changes the entries of its own map in a continuation | every entry might have been a static map's | the entry is looked up in those maps |
| a map of maps as a memo | each row counted as a value that changes | `MemoRows` reads it as one table |
| `if (PRIMES.isEmpty()) …` | only a variable could be set on first use | a collection can too |
| `for (k = F.size(); k <= n; k++) F.add(…)` | `k` showed the size | it is proved to follow the size |

**Test.** `MemoThrows`, `EntriesWithMemo`, `MemoNested`, `InitIfEmpty` and `GrowList` in `memos.java.txt`. Beside them are look-alikes that must fail, such as a throw that leaves an entry marked.

**Left.** A row that is made with `containsKey` and `put` still fails, at its line.
