# Voters who had passed a specimen and left held a job, and had it done again

**How it showed.** `quarry lab run real --peers 16 --tasks compute --seed 81723` [stalled for 24.6 s](../cost-0.4.md), and one job ran each step 2.9 times.

**Cause.** The keepers asked who had passed a specimen only [at the job's end](../quarantine.md). This liar is convicted in its first check, and two machines are replaced later in the run.
With the convict they were over a tenth of the voters. So the keepers waited a quarter of the job's age, raised an alarm, and had the job done again, although both had long passed.

**Fix.** A peer that passes tells the job's likely keepers then, at a random time within 10 ms for each member of the grid. The rule for an alarm is as it was.

| Other option | Why not |
|---|---|
| Leave out those whom the list calls dead | A faulty pair that has left is just what the roll call is for |
| Mark passes in the facts' lists of voters | Unsigned, and a machine that signs nothing after its pass is never marked |

**Test.** `OutbreakTest.votersWhoPassAndThenLeaveHoldNothingUp`, which had alarms before. The cause was read from the code and the script. The real seed was not run again, and its simulated twin gains little.

**Cost.** Sixteen messages from each peer that runs a specimen. A keeper that restarts or is new has missed them, so **the seed still stalled**. [The second fix](../absent-voters.md) cured it.
