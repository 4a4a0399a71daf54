# Moving a profile dropped the earlier runtime

**How it showed.** After a move, a peer no longer offered the runtime of the release that it had updated from.

**Found by** a model testing updates.

**Cause.** A worker's description has absolute paths into the profile's `releases` folder.

**Fix.** Those paths are turned into the present folder's when it is read. The files must still match their stamps or hashes.

**Test.** `UpdateTest.anEarlierWorkerMovesWithItsProfile`.

**Cost.** None. An unpacked archive outside the profile must stay where it is.
