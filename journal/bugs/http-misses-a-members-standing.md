# The HTTP API missed a renewal, and told a revoked member to retry

**How it showed.** A `--http-for` peer refused a renewed member until it restarted. A revoked member's own peer answered 503 and 504.

**Found by** a model testing access, on real processes.

**Cause.** The profile was read once. A revoked peer is turned away before it gets the charter that revokes it.

**Fix.** `ServedMember` looks for a renewal from ten minutes before the end, and asks other peers for the reason when it is alone. For an ended membership, 503 and 504 become 403.

**Test.** `TrueRepliesTest.anExpiredMemberIsToldSoUntilSheIsRenewed` and `aRevokedMembersOwnPeerSaysSoThoughItLacksTheCharter`.

**Cost.** In those two states, one request in five seconds may wait a second longer.
