# A local grid did not start after a revocation, and its copy joined it

**How it showed.** `grid up` waited 90 s for a revoked peer and gave up. `grid start` in a copy of a running grid made a clone of one of its peers.

**Found by** an independent tester (a model), on real processes.

**Cause.** `up` waited for every peer, and only `up` looked for a running original.

**Fix.** `up` waits for the peers that are not revoked, and `start` in a copy looks too.

**Test.** `FoldersTest.aGridWithARevokedPeerStartsAgain`, and the case of a copied grid there.

**Cost.** None.
