# An object did not stay one object

**How it showed.** `==` and `indexOf` were false for one object that came through a slot or from an interning table, and wherever the `==` stood in a second package or in `equals`. It was on the list of 0.2.0's known bugs.

**Cause.** A slot's value had no labels. `==` was sought only in the root's package, and taken for a short cut in `equals`. Each task fills a memo with objects of its own.

**Fix.** Each waiter labels a slot's value as it arrives (`SlotMark`). Any reachable `==` counts (`Comparisons`). A memo's objects cannot be made one across tasks, so a task fails if it passes one on, or keeps its caller's key in one, while the job may compare such objects (`Comparands`, `Equalities`). So does one that passes on a string from `intern`, or that is given an array of a memo and has its twin.

**Test.** `SharedObjectsTest`: `SlotWinner`, `OwnEquals`, the cases on interning, and `aComparisonInASecondPackageCounts`.

**Cost.** More jobs keep identities, and so lose the short cut for small tasks. Comparisons are judged by declared types, so an interning job may fail that would have been right.

**What failed.** The check on what leaves a task was written with the static fields, and at first nothing in the codec called it. Running the first reproduction again showed that.
