# A loop of `revoke` lost a result on a large grid

**How it showed.** On 44 peers with slow links, the eight holders of a 30 MB result were revoked in 45 s, with no warning. The result was gone.

**Found by** an independent tester (a model), on real processes.

**Cause.** `revoke` waited only for the peers that the profile remembered, 16 or so, and only a result's holders know that it is still being copied.

**Fix.** It asks the listed steady peers, the always-on first, up to 1,000.

**Test.** `RevocationTurnTest.aHolderThatTheProfileDoesNotKnowIsWaitedFor`.

**Cost.** A revocation within ten minutes of the last dials all those peers, 64 at a time, and gives each 5 s. A holder that cannot be dialled is still not asked.
