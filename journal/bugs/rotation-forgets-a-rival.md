# `rotate` from a copy of the folder readmitted a revoked member

**How it showed.** The folder revoked a member while half the grid was off. A copy of it made two changes on the other half. The healed grid refused the member, until the copy ran `rotate`.

**Found by** an independent tester (a model), on real processes.

**Cause.** Peers enforce [rival charters](rival-charters.md) until the root key changes, but gave the operator only their newest. So the folder never learned of the revocation.

**Fix.** Before any change of the charter, the folder asks each peer for its rivals too, and takes their revocations in.

**Test.** `FoldersTest.norDoesItByRotatingAfterItsCharterHasOutrunTheOriginals`.

**Cost.** One more client request in protocol 3. A revocation that no peer in reach knows of is still undone by a rotation from another folder.
