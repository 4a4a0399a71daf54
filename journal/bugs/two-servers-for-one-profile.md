# With two HTTP servers for one profile, a job could run another's code

**How it showed.** Two peers served one profile, as after `grid up` and `quarry peer`. Of 500 submissions through both, 2 got the certified value of the other's code. When either stopped, it deleted the token.

**Found by** an independent tester (a model), on real processes.

**Cause.** A profile has one folder for unpacking uploads, one set of idempotency keys and one token. Only locks within a process guarded them.

**Fix.** A server locks the profile that it serves, and a second one is refused.

**Test.** `ApiTest.aProfileHasOneServerAtATime`.

**Cost.** The second peer needs `--no-http`. A profile has one more file, `http.lock`.

**What failed.** A second model tester showed that `grid up` then deleted the token of the peer that had the lock. It now takes the lock first (`FoldersTest`).
