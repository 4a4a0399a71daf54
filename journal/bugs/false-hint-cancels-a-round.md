# One false hint cancelled finished parts of a round

**How it showed.** On [1,000 real peers](../where-the-time-goes.md#the-fleet-on-1000-processes), a job in rounds spent minutes on end almost wholly on steps that had run before. The run had a `FALSE_HINTS` liar, but only sums for each minute were kept.
So this bug gives that symptom, with a liar that was there. It is not shown to be what happened there, or all of it.

**Found by** a model tracing that run in the simulator.

**Causes.** There were three.

1. A lender goes ahead on a hinted value, but not on a hinted failure, since that would cancel work. But a value can make a failure. A liar hints `true` where a list is due, the `CONCAT` above it fails, and all ranges to the right are dropped with their certified parts.
2. A false leaf starts the next round on a false value. Everyone who passed it up then became a suspect. A peer takes only one name on hearsay for each 16 members, so those names kept the liar's out, and it went on getting loans.
3. A bar ended after two minutes. The liar is always idle, so it took tens of tasks each time that it came back.

**Fixes.**

1. Outside a search, a join that would drop tasks while it has taken unproven values starts again, and takes only proven ones. It is then as if the hints had never come, so the rules for a late holder cover it.
2. A barred name takes the place of one that is only doubted. A member is barred if a backup had to correct its hint, and an honest one corrects its own.
3. One lender's bars add up, to 20 minutes. Hearsay still lasts two, but each telling renews it.

**Measured.** The simulator ran 60 peers of two slots on six campuses, at f = 1. The job had ten rounds of 2,000 leaves of 0.2 to 30 s, and takes 445 s with no liar. Every value was right.
The liar's notices to the keepers were dropped, since [keepers now convict it on those](../quarantine.md#runs-that-nobody-compared), and the job then takes 470 to 482 s.

| Seeds 1 to 4 | Seconds | Runs beyond a step's two, over twice the work | First runs, over the work |
|---|---|---|---|
| Before | 857, 826, 1,004, 812 | 0.06, 0.04, 0.16, 0.12 | 1.31, 1.49, 1.26, 1.01 |
| The first fix alone | 1,178, 1,038, 924, 888 | 0.04, 0.05, 0.02, 0.06 | 1.47, 1.49, 1.57, 1.16 |
| The second alone, in a first form | 716, 801, 812, 706 | 0.08, 0.23, 0.04, 0.01 | 1.10, 1.31, 1.35, 1.26 |
| Those two | 652, 707, 769, 706 | 0.02, 0.01, 0.02, 0.01 | 1.09, 1.36, 1.35, 1.26 |
| **All three, as they are now** | 552, 583, 659, 584 | 0.01, 0.01, 0, 0 | 1.08, 1.32, 1.20, 1.01 |

The first fix alone ends most repeats and is slower, probably because more false leaves reach the next round. The time was in the blame.

**What failed.**

- Holding back a child's failure while it rested on hints changed nothing, since such a failure arises and decides within one graph.
- Refusing a hint that is no list covers only that one way to fail.
- Keeping the join's tasks running until its hints were proven gave much the same figures. But the task that the job waits for then counts as finished, so needless endless tasks could starve its backup.
- At first a heard bar lasted 20 minutes too. One message could then bar an honest member for that long.

Salvaging the dropped facts was proposed and not built. It would still lose the running steps, and depend on the homes.

**Still open.** A liar can start one round on a false value each time that its bar has ended. One who fills the room for hearsay with false bars must be found out by each lender alone, as before. A false hint in an `any` or `first` still drops its siblings.

**Tests.** `TaskGraphTest.aHintThatWouldFailAJoinDropsNoneOfItsTasks` and the two after it, and `SuspectsTest`.

**Cost.** A true failure cancels its siblings only once it and the values to its left are proven, which takes one check.
