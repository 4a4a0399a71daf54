# `release stop` was confirmed by one peer, and lost with it

**How it showed.** Seven of eight peers were down, as after a bad release. `release stop` exited with 0. The eighth machine was lost, and the seven then installed the release for good.

**Found by** a model tester, on real processes.

**Cause.** A publication counted as made once any one peer had taken it.

**Fix.** Every publication exits with 69 until three peers have it on disk, or all that the profile or the grid knows of. A silent contact counts. These commands have no operator's folder, so they cannot count [witnesses](../witnesses.md).

**Test.** `CommandOrdersTest.norIsTheStopOfARelease`. A [later bug](new-profile-stops-on-one-peer.md) was of the same kind.
