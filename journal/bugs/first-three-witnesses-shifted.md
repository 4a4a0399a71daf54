# A changed right let a rotation undo a confirmed revocation

**Found by** a model tester, on eight real peers. No release had this bug.

**How it showed.** Six members were always on. After a backup, the operator invited the first again with `--always-on=false`. The third, the fourth and a laptop then confirmed a revocation.
With those off, a plain `rotate` from the backup exited with 0, and the revoked member submitted a job. Without the changed right, the revocation exited with 69.

**Cause.** [Two of the first three](unused-invitation-stops-confirmations.md) always-on members may confirm. They were found by their present rights, so the backup and the folder meant different members.
Giving the right to an early volunteer shifted them too, and a name that was revoked and invited again kept its place.

**Fix.** The folder records the three keys. A member who loses the right, or gets a new key, leaves an empty place.

**Cost.** Once two places are empty, a change again needs three always-on members.

**Left.** A folder of 0.6.0 begins the record in its members' order. A backup that is older than a right which 0.6.0 changed can still mean other members.

**Test.** `WitnessesTest.andThoughRightsHaveChangedSinceAnyBackup`.
