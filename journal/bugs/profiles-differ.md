# An ended job's profile differed between peers

**How it showed.** Under faults, 10 of 67 cancelled jobs read differently through two peers, and 5 of 54 had less work than `status` had shown.

**Found by** a review of release 0.2.0.

**Cause.** Keepers do not vote on a job's account, so each holder has its own, and the first to answer was believed.

**Fix.** For `status` and `profile`, a gateway asks the job's holders and takes the furthest account that cannot be a liar's boast, by one total order.

**Test.** `ProfileTest.aCancelledJobHasOneProfileWithAllThatStatusShowed`. Reading one holder fails it in 11 seeds of 12.

**Cost.** One more round trip, or 400 ms if a holder is silent. Two sides of a split can still differ. Voting on the account was not built: keepers with different accounts would split every first view.
