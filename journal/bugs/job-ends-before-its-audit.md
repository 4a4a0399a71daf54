# A job at f = 0 ended with a false value while the audit that exposed it still ran

**How it showed.** A witness signed at once and audited afterwards. In seed 189 of the cheat's job in `LiesTest`, an audit of 1.25 s began 3 s before the end,
waited for a core, and gave its proof 0.2 s after the keepers had decided.

**Found by** a seed of the simulator, as the rest of [an earlier fix](frequent-cheat-goes-uncaught.md).

**Cause.** Nothing tied a job's end to the audits under way.

**Fix.** A witness keeps a batch's signatures until the batch's audit has passed, and gives none if it fails. The job cannot end without that batch.
The host waits for a witness that says it is auditing as it does for a checker in a full grid: for at most eight times its patience.

The new timing let two other cheats of 600 go with no conviction at all, and one was among the test's seeds. Their audits had fallen on true spawns of some 20 µs, each of which ends a run of luck.
So a witness now also runs a member's first item of 16 to 133 ms, on top of its draws.

| Simulated job | Before: wrong, and of those with a late conviction | After |
|---|---|---|
| A cheat, 6,400 leaves of 50 ms | 1 and 1, of 600 seeds | 0 of 1,200 |
| A cheat, 1,600 leaves of 50 ms | 4 and 3, of 300 | 1 and 0 |
| A machine goes bad midway, 512 leaves of 600 ms | 12 and 4, of 300 | 5 and 0 |
| The same, 128 leaves of 10 s | 9 and 3, of 100 | 11 and 0 |

**Test.** `SlowAuditTest`, whose two sweeps fail without the fix. `LiesTest.witnessesConvictItOnEverySeed` has seed 189 again.

**Cost.** Honest jobs on 16 simulated peers, as means of 12 or 24 seeds:

| Leaves | Seconds | Work over sequential |
|---|---|---|
| 64 of 50 ms | 1.19 to 1.31 | 1.57 to 1.78 |
| 1,600 of 50 ms | 7.42 to 7.50 | 1.201 to 1.214 |
| 16,000 of 50 ms | 54.2 to 54.3 | 1.050 to 1.049 |
| 128 of 10 s | 90.9 to 93.9 | 1.032 to 1.037 |

A lying witness can hold a batch for eight times as long as before.

**What is left.** A cheat who does not wait, but shows the batch to another witness, may still be convicted too late. So may one whose audit waits past the host's patience.
The first happened in 10 of 300 jobs of 48 leaves of 10 s, and `SlowAuditTest.norWithThatOfACheatWhoChangesAuditors` is expected to fail.
No fix can stop that cheat's wrong result: it keeps the first signature that comes without an audit, and some witness gives one unless every item is run again, which is f = 1.
Only the conviction could come sooner, and neither way was built. Announcing each audit to the keepers makes their load grow with the grid. A wait at every job's end has no safe length, since the audit may queue.
Lies that no audit draws pass as before: `CaughtCheatTest.aMachineThatSpoilsSomeDozenSlowTasksIsCaught` is still expected to fail. The promise of a right result allows for f liars, and here f is 0.

**What failed.** Leaving the tiniest items out of the run of luck made more short jobs wrong (10 of 400). Letting them add to it but never end it cost 1.068 times the work, against a limit of 1.06.

**Two more attempts**, on 12 simulated peers, were both dropped. The honest job has 48 leaves of 10 s.

| Witnesses | A machine goes bad: wrong, of 100 jobs | A cheat changes auditors: wrong, and of those convicted late, of 300 | Honest job: seconds, work over sequential |
|---|---|---|---|
| as they are | 2 | 83 and 12 | 48, 1.03 |
| hide their audits, and hold every verdict for as long as one would take | 2 | 68 and 0 | 60, 1.04 |
| audit a quarter | 0 | 5 and 4 | 69, 1.38 |
| audit half | 0 | 0 and 0 | 95, 1.71 |

Hidden audits would pass the test, but only because its cheat goes by what a witness says. The wrong results stay, and the wait rests on the time that the cheat claims for its item, so it can shorten that too.
More audits make a wrong result rarer, at nearly the price of f = 1, but never impossible: if any item can be accepted with no second run, a cheat who lies in just that one wins with that chance.
