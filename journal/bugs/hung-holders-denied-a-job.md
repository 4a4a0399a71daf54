# List holders whose disks hung denied a saved job

**How it showed.** With the disks of all four holders hung, `quarry list` lacked a saved job for a minute, and its name gave an older job's value.

**Found by** a model tester, on real processes.

**Cause.** A holder answered from its database alone, while the new line waited to be written. As all four answered, the gateway never asked the peers that had taken the line in their place.

**Fix.** A holder lists its unwritten lines too, the latest 4,096 of them, also if the write has failed. It still confirms a line only from disk. Giving no list at all was the other choice, but then a grid with full disks could not list the jobs whose files should be dropped.

**Test.** `ListHoldersTest.holdersWhoseDisksHangListTheLineThatTheyCouldNotWrite`.
