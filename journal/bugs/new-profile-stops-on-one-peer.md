# From a new profile, one peer still confirmed `release stop`

**How it showed.** Five always-on peers lost power, and only the first contact came back. From a profile that had just joined, `release stop` exited with 0, though `shares` exited with 69.

**Found by** a model tester, on real processes.

**Cause.** The stop needed three peers, or all that the profile or the grid knew of. The profile knew only its first contact, and a restarted small grid lists only those who are back.

**Fix.** A stop also needs one peer more than the crashes that the charter promises to outlast. The operator signed that number, so nobody can forget it.
A grid that so far has fewer peers than that gets 69 for a stop, which is in force all the same. It cannot save a job yet either.

**Test.** `CommandOrdersTest.evenIfNeitherTheProfileNorThatPeerRemembersTheOthers`.
