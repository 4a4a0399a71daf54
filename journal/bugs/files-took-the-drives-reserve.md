# A job's code could take the drive's reserve

**How it showed.** It was not seen in a run. On a nearly full drive, a large jar could have used the 64 MB that are left for the database's votes.

**Found by** a model tester, who compared the simulator with a real peer.

**Cause.** Files were admitted by what the tables leave of `disk_mb`. In the simulator that is the drive too, and on a real machine it is not.

**Fix.** Files and results are held to the lesser of that and of the drive without its reserve.

**Test.** `RoomOnceTest.aJobsCodeStaysWithinTheDriveWhateverTheOwnerAllows`.
