# A rush of jobs got "no answer" in place of "busy"

**How it showed.** Of 24 jobs that were submitted at once to keepers with room for four, most were signed and then not saved.

**Found by** a model reading the code, and shown in the simulator.

**Cause.** A keeper offered any number of seats while it had room for one.

**Fix.** An offer holds its room for 10 s, or until the gateway withdraws it. One member's gateways get at most half of the room that is left, so a liar cannot take it all.

**Test.** `KnownSilencesTest.aRushOfFarMoreJobsThanFitIsToldSavedOrBusy`.

**Cost.** One gateway can have at most 256 of a researcher's jobs between offer and save at a keeper.
