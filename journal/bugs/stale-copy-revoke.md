# A revocation from a copy of the operator's folder did nothing

**How it showed.** From a backup that lacked one change, `revoke` reported success and the member stayed. The next revocation from it readmitted the member whom the original had revoked.

**Cause.** The change was made on the folder's own charter. Peers ignore a serial that they have, and take a higher one whatever it leaves out.

**Fix.** `revoke`, `lift` and `rotate` first read the charters of up to 32 peers and merge their revocations and lifts into the folder's. They succeed only when a peer shows a charter with the change. `revoke NAME` revokes the member's current key, which a copy may have given out.

**What failed.** An independent tester (a model) found that the first fix signed the change before it noticed a profile of another cooperative, so a failed `rotate` still replaced the key. The root keys are now compared first.

**Test.** `FoldersTest.aStaleCopyRevokesAndReadmitsNobody` and `anotherCooperativesProfileChangesNothing`.

**Cost.** Nothing is signed while no peer answers, and a silent contact adds up to 10 s. Revoking one name twice adds a key to the charter. Two copies that are used at once on two sides of a split make [rival charters](rival-charters.md).
