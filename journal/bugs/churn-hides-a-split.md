# After steady churn, a small side took itself for the grid

**How it showed.** In a simulated grid of 40, 32 peers shut down one by one as others joined. Eight were then cut off, and did not notice that most of the grid had gone. Their panels could have convicted an honest member. If over half left for good, the rest took that for a split.

**Found by** a model reading the rule for [small sides](refusals-make-a-small-side-large.md).

**Cause.** Leavers were counted again only when the grid's size changed. So at the split, all earlier ones were subtracted from a peak that had never had them. Those who ran `leave` were not counted at all.

**Fix.** The member list keeps the sum of both kinds, as it does of the live. The cache is gone.

**Test.** `GridReachTest`.

**Cost.** Four bytes in each node of the list.
