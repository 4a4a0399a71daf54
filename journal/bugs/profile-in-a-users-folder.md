# `join` and `leave` destroyed a user's files, and left the peer's open to others

**How it showed.** With a folder in use as the profile, `join` overwrote `contacts.txt`, and `leave` deleted `seen/film.txt` and `releases/1.0.0`. Another Unix user could read `peer.db` there.

**Found by** two models, testing public reports and access on real processes.

**Cause.** `join` took any folder as it was, and had no lock.

**Fix.** A new profile needs a vacant folder, which is closed to others. For earlier profiles, a peer closes its own files at each start, and `leave` and updates go by the form of a name or a release.

**Test.** In `VolunteerCommandsTest`: `joiningTakesOnlyAVacantFolderAndClosesItToOthers`, `norThoseInFoldersThatAreNamedLikeThePeers`, `thePeersFilesInAnOpenFolderOfAnEarlierReleaseAreClosedToOthers` and `joinsThatOverlapMakeOneKey`.

**Cost.** Files such as `limits.txt` go into a profile after `join`.
