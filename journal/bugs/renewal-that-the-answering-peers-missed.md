# `renew` withdrew a renewal that the answering peers had missed

**How it showed.** A renewal reached one side of a split, and an old copy of the folder renewed on the other. After the split, only the second edition was served.

**Found by** a model reading the operator's commands.

**Cause.** The later edition replaced the earlier, whatever it lacked.

**Fix.** An edition names the last 256 that it includes. A peer whose edition is not among them spreads it as missed. Peers keep the files of the last four such editions, for 400 days, and give a member the best certificate in any.
The next `renew` or `rotate` takes them into the folder. A model tester showed that without this, a rotation dropped them and `renew --all` gave a withdrawn right back.

**Test.** `CommandOrdersTest.aRenewalThatOnlyASleepingPeerKnowsOutlastsOneFromAnOldCopy` and `andTheCopyLearnsItBeforeItRotates`.

**Cost.** The old folder's `members` shows the earlier date until then. Peers of 0.4.0 ignore the bulletin. A missed edition that no answering peer serves lapses at a rotation, since a stolen key could have signed it.
