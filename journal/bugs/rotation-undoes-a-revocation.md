# A rotation undid a confirmed revocation

**How it showed.** With three of four peers down, `revoke` succeeded. That peer and the operator's machine were then lost. An old copy of the folder rotated the root key with the other three, and the revoked member was let in again.

**Found by** a model that read the known issues against the promises.

**Cause.** A change was confirmed by the first peer that had it on disk, and `rotate` went on once any three peers had answered. The two sets did not have to meet.
After a rotation, peers rightly ignore what the earlier key has signed.

**Fix.** Both are quorums of one set, `Witnesses`: the always-on peers, or all with an address if those are under three. A change needs three on disk, or the command exits with 69. `rotate` needs an answer from all but two.
`--force` overrode four unrelated guards of `rotate`, so each now has its own option.

**Cost.** A grid of three with one peer off can confirm no change, though the change holds. A grid with many always-on peers, or with none and many sleepers, may need `rotate --few-peers`.

**Tests.** `CommandOrdersTest.aRevocationThatOnlyOnePeerHasIsNotConfirmed` and `aRotationKeepsAConfirmedRevocationThoughTwoOfItsThreePeersSleep`.
