# A busy grid stopped replacing keepers

**How it showed.** After two pairs of losses, minutes apart, 45 of 295 saved jobs were stranded for good. It was on the list of 0.2.0's known bugs.

**Cause.** Heirs and holders of copies applied the limits for new jobs to saved ones.

**Fix.** Saved work passes those limits. The seat of a first keeper that turned a job away is still new work, or the limits would mean nothing. What hand-overs bring one researcher beyond their share makes nobody else wait.

**Test.** `BusyHeirsTest` and `CrowdedStormTest`.

**Cost.** A keeper can hold more than its limits. Since any member can call a job saved, there is a last bound: 256 MiB of records in memory, half of that and 32 GiB for one researcher.
