# A revocation was undone by a copy of the operator's folder

**How it showed.** During a split, the folder revoked one member and a copy of it two others. After the split, all peers admitted the first again. With one change on each side, half the grid admitted each.

**Found by** an independent tester (a model), on real processes.

**Cause.** A peer took the highest serial whatever it left out, and never compared two charters of one serial.

**Fix.** All that the present root key has revoked stays revoked. A charter with a revocation that the newest lacks is kept and spread beside it, until a charter has them all.

**Test.** `BulletinsTest.theRevocationsOfRivalChartersAllHoldUntilOneHasThemAll`.

**Cost.** Bulletins have other fingerprints, within protocol 3. A rival charter lapses at a rotation, since a stolen key could sign one, so [the rotation takes it in first](rotation-forgets-a-rival.md).
