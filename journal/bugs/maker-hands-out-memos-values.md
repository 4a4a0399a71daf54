# A change to a memo's list was lost if a join's function had handed it out

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** `Step.all(2, i -> new T(memo(i)))`: the second task changed its list, and the memo did not show it, with no failure. Ranges of two static sets did the same.

**Found by** an independent tester (a model) for the ranges, and a model that read their cause for the lists.

**Cause.** What the memos hold was looked up once in a run, at the first task. The function goes on filling them after that.

**Fix.** What it has added since is asked of the memos themselves.

**Test.** `MakerHandsOutMemosLists` and `MakerHandsOutStaticRanges` in `SharedObjectsTest`.

**Cost.** A function that hands out ranges or new entries of unknown collections walks the static ones at each call. At first any entry did, which took a second tester's join of 20,000 from 2.3 s to 39 s.
