# A large value was never shown while one keeper alone could store it

**How it showed.** Seven of eight keepers could not write, and the eighth had the job's certified value of 3 MiB. After 200 s the job was still running, with no outcome and no reason for the wait.

**Found by.** The simulator, with each kind of bad disk beside a large value.

**Cause.** A gateway took a keeper for able to vote unless it lacked room, or a vote of its had failed. These had room by their limits, and never came to vote, since a vote waits for the value.
So a quorum seemed to be there, and then the word of one keeper is not enough.

**Fix.** A keeper whose disk fails its trials tells gateways so. The outcome comes after 30 s, and `status` names the disks.

**Test.** `NotFinalTest.theOneKeeperThatCanStoreALargeValueGivesIt`.
