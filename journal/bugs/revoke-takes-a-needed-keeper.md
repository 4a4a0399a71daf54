# `revoke` took keepers that a saved job needed, with no `--force`

**How it showed,** on eight real peers, where the job was then never final:

- After a power cut, four keepers came back, and one of them was revoked.
- Four members shut down and were revoked, one at a time.

**Found by** a model tester.

**Cause.** A keeper claimed only the jobs that it had started, which after a restart takes a quorum. So it claimed nothing for just the jobs in danger.
For an absent member no keeper was asked. The command counted the members who were away, and the revoked are on no list.

**Fix.** A keeper counts every job for which it has ever seen a quorum. It also names the absent keepers without which a job is short, by the test that it makes of itself, and `revoke` asks.

**A first try** refused an absent member only once some job was down to its quorum. That let the second of the four go, where the same member is refused while online.

**Tests.** `ArrearsTest.andEachOfTooFewThatComeBackFromAPowerCut` and `theOthersNameAnAbsentKeeperOnceItsJobIsShortWithoutIt`.
