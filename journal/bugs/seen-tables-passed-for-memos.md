# A static table of things seen passed for a memo

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** `if (unique) { if (SEEN[r]) continue; SEEN[r] = true; } count++;` gave [5, 5, 5] for plain Java's [5, 1, 1], and a grid certified it. So did a miss that copies one local variable to another, a hit that throws, a table of "seen once" and "seen often", and a mark that a miss leaves behind.

**Found by** an independent tester (a model), who read the rule and wrote programs against it. The seeded test then found a value that goes round the test, and a hit that stores.

**Cause.** The sandbox compared only the sets of what a hit and a miss may return, and the values that a miss makes. It saw neither where each goes on, nor which way leads to which value.

**Fix.** Those comparisons are gone. `Aftermath` follows every way through the miss, and then the hit that would find what this way has stored. Both must leave at one place with the same live values. A miss that uses the old entry must leave one that is a hit.

**Test.** `hits.java.txt` in `SharedObjectsTest`, with right memos that must still run, and `PlainJavaTest.tablesThatLookLikeMemos`.

**Cost.** A right memo now fails at the line if its hit may throw, or if its miss goes on in a way that is equal only by arithmetic, such as `return n * 2` after a branch where a hit works that out too. Flags that are stored as codes are now proved, where they passed by chance.

**What failed.** The first version refused memos that mark an entry to find cycles, and hits with an `assert`. `Marks` now checks as the task runs that no value equals such a mark.
A second model tester showed that it also refused a value that is written twice, as in `put(k, min(x, y)); return min(x, y)`, and took 25 s to give up on many branches. And it passed a hit that
changes its result, two calls of `poll` as one value, and two misses that differ only in a jump. Its second pass found a hit with `printf` and a miss with ten flags refused, and two textbook forms that an earlier fix had refused. All are mended, and are cases of the same test.

**What stays open.** A mark that is sought by `< 0`, or is a double or an object, is refused (`KnownRefusalsTest`). A hit still passes if it throws inside the JDK, as when it unboxes a null that a call gave,
or if it gives a box of another class than the miss (`KnownDifferencesTest`).
