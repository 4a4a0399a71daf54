# A job with many convicts never ended

**How it showed.** It did not, before the release. A job had room for 16 specimens with no recall and 24 in all, and each peer kept the first that it heard of.
A peer that has slept, or is new, reads them in another order than the keepers did. When the keepers recalled their 16, such a peer had room for only 8 of those.
It could never sign that a fact was screened for the others, so all its facts were void. If that was true of all who gave cores, the job ran no further.

**Found by** a model that read the change for safety. It takes over 24 convicts in one job, who need not agree. A large job among 2% liars meets that many.

**Fix.** A recall takes the place of a specimen that has none. Of over 24 recalls, which different pairs of keepers can issue, every peer keeps those with the highest names.

**Test.** `HiddenOutbreakTest.aJobEndsThoughItsHostsAndKeepersHearOfConvictsInOppositeOrders`. Without the fix neither case has ended after 900 s, and with it they take 158 s and 89 s.
The test hands the specimens out itself. The hang was not seen in a few simulated jobs with 28 to 36 real liars, whose peers mostly heard of them in one order.
