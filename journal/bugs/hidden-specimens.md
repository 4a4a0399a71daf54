# A later lie, or another job, hid the sign of a shared bug

**How it showed.** A job ended with a false value although a machine with that bug had been convicted in it. There were three ways, each wrong in 3 of 3 seeds:

- Another member lied later in the same job, and the voters were tested only on that item.
- Another job's specimen or outbreak took its place in the gossip, which has 128 places.
- The job had had an outbreak already, for another cause. One liar and one absent voter are enough for that.

**Found by** models reviewing the defences against shared bugs. The third way was found while mending the others.

**Cause.** A job had one specimen and one outbreak, and both lived only on the shared board.

**Fix.** Keepers store a specimen for each convict, pass them to their heirs, and call the roll on each. A voter that lacks one asks for it. An outbreak that the board lacks is handed on with checks, and to the voters of a refused fact.
A machine that has passed the first outbreak's test, and then agrees with another convict, proves a second outbreak. Votes sign how many they are screened for.

**Rejected.** A place for each convict: 600 liars would overfill the board, and peers of 0.4.0 would ask for the extra bulletins for ever.

**Test.** `HiddenOutbreakTest`.

**Cost.** Voters run a specimen for each convict of the job. One with 16 convicts is done again. Two plotters can triple a job's work, where they could double it.

**Left open then.** After an outbreak, absent voters brought no second one, and there was never a third. [Recalls](../recalls.md) are cheap, so each convict can now have one. `RecallTest.aBugThatShowsOnlyDuringARepairIsUndoneToo` has the case.
