# `revoke`, `shares` and `join` confirmed what had no effect

**How it showed.** `revoke` said "Revoked" for 64 digits that were nobody's key. `shares` took a revoked member, and `join` said "Joined" on a revoked machine. A name with an invisible character made a second member.

**Found by** a model testing access, on real processes.

**Cause.** None of them looked.

**Fix.** Each refuses. Anyone's shares can go back to one.

**Test.** `OperatorCommandsTest.aMistypedKeyIsNotRevokedAndARevokedMemberGetsNoShares`, and `aRevokedMachineIsNotToldThatItHasJoined` and `anInvisibleCharacterMakesNoSecondMember` in `VolunteerCommandsTest`.

**Cost.** The key of a machine that the grid does not list takes `--force`.
