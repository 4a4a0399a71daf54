# Voters who were awake never finished a specimen

**Who found it.** A model, in a trace of `fleet`. Of the work in four recalled jobs, 7 to 13% had a voter who was awake and untested.

**Cause.** A specimen gets only idle cores once it has run twice as long as the peer's longest item in the job. That limit was fixed when the run began.
A peer that had just come to the job had no item yet, so its limit was 0.6 s for good, and a full grid has no idle core.

**Fix.** `SpecimenRun` reads the limit each time that it looks at the run. A peer that only checks still has no item of its own.

**Test.** `CheapRepairsTest.peersThatComeToTheJobLaterPassToo` fails without the fix.
