# A release from a clock that was behind would update all peers at once

**How it showed.** It did not show on a grid.

**Found by** a model reading the operator's commands.

**Cause.** Turns count from a publication's date. With yesterday's date all had passed, and only dates ahead were refused.

**Fix.** The command's trial of its date also fails if half the peers asked find it over ten minutes behind.

**Test.** `PublicationsTest.theTrialOfADateAlsoTellsOfYesterday`, for the peer's half.

**Cost.** None. Peers of 0.4.0 do not object.
