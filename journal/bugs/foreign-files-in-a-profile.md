# Other programs' files stopped a peer and `leave`

**How it showed.** A subfolder in `payloads/`, as file servers make, stopped the peer and `leave --force` with only a path for a message. A user's file there was deleted. A damaged charter stopped `leave` too, and a draft of the peer's own was left as the user's.

**Found by** an independent tester (a model), on real processes.

**Cause.** All that was no payload was deleted as a draft, and `leave` read the profile that it was about to erase.

**Fix.** Only names that the peer gives are deleted. `leave` reads no profile, and erases drafts.

**Test.** `VolunteerCommandsTest.aDamagedProfileAndOtherProgramsFilesStopNoLeaving`.

**Cost.** None.
