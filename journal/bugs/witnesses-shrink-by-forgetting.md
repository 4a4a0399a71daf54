# After a restart, too few peers confirmed a revocation or allowed a rotation

**How it showed,** on eight or nine always-on peers:

- Three restarted peers let plain `rotate` from a restored folder undo a revocation that the other five had confirmed. So did three that had seen the others shut down cleanly.
- After a power cut, one peer confirmed a revocation, which was then lost with it.
- After a power cut, `revoke` took an absent keeper without `--force`, though four members were away.

**Found by** two model testers, on real processes.

**Cause.** `Witnesses` counted the peers that the grid listed as always on. A small grid's list is not saved, a peer that shuts down is no longer steady, and a first contact has no key and was not counted.

**Fix.** [The witnesses are those whom the operator has invited](../witnesses.md), and a peer keeps each revocation that it has stored.

**Tests.** `WitnessesTest`, `CommandOrdersTest.alwaysOnMembersCountThoughNoPeerOrProfileRemembersThem` and `peersKeepARevocationThatARotationLacksAndTheOperatorIsTold`, and `RotationTest.aRevocationOutlastsARotationThatLacksIt`.
`aLaterKeysCharterWinsWhateverTheSerialOfAnEarlier` demanded that a rotation drop a stored revocation, which is the bug. It now demands that the whole rotated charter be in force, and `butARetiredKeyRevokesNobody` has the defence against a thief.
