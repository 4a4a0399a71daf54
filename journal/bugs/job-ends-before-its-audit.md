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
The first happened in 10 of 300 jobs of 48 leaves of 10 s, and `SlowAuditTest.norWithThatOfACheatWhoChangesAuditors` was expected to fail until the second fix below.
No fix can stop that cheat's wrong result: it keeps the first signature that comes without an audit, and some witness gives one unless every item is run again, which is f = 1.
Only the conviction could come sooner, and neither way was built at first. Announcing each audit to the keepers makes their load grow with the grid. A wait at every job's end has no safe length, since the audit may queue.
Lies that no audit draws pass as before: `CaughtCheatTest.aMachineThatSpoilsAFewSlowTasksIsCaught` is still expected to fail. The promise of a right result allows for f liars, and here f is 0.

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

## It came back: a backup overtakes the audit

**How it showed.** The sweep of 48 leaves of 10 s failed at seed 35 after an unrelated change. The bug was old, and the test's 60 seeds had missed it: release 0.3.0 fails 2 of seeds 1 to 400.

**Cause.** "The job cannot end without that batch" was false. A held signature holds only that copy of the work. Five traces showed three ways past it:

- The host's loan looks late, so a backup runs the leaf again. That takes one step, while an audit and its panel take two, and a third if the audit waits for a core (seeds 51, 224 and 272).
- After a hand-over two peers do the same join. The other's is signed first, and the job ends while the panel on the faulty one sits (seed 35). No leaf runs twice.
- The faulty machine is the *auditor* of an honest host. Its own panel convicts it, after the job has stopped needing the batch (seed 174).

The first guess was only the first way. Not running an awaited step again would have missed the second, and lets a host put its backup off by claiming an audit.
Waiting when a value contradicts an earlier holder's would have missed the third, where both holders agree. Neither was built.

**Fix.** A witness tells the job's keepers of an audit, but only if the item claims 1.5 s or more, the audit has lasted 2 s, or it has found a difference. The many quick audits that pass
send nothing, which was the objection to announcing them all. A notice is a lease of 3 s. A keeper holds the outcome while any lease runs (`work/OpenAudits`), and then drops it if it rests on a convicted member.
A notice can be slower than the outcome, so every outcome also has a grace of 1% of the job's age, and at most 1 s. Nothing is sent or held at f >= 1.

| 12 simulated peers, 48 leaves of 10 s, one machine goes bad | Wrong | Of those, with a conviction |
|---|---|---|
| before, 1,000 seeds | 262 | 11 |
| after, 1,000 seeds | 242 | 0 |

Notices shift the simulator's draws, so that alone could be luck. But keepers dropped an outcome in 11 of those jobs. With the notices sent and the hold switched off, all 11 end wrong and convict late.
With the hold and no grace, one does (seed 35). The other 242 are jobs in which no audit drew a lie, as before.

**Cost.** Honest jobs on 12 simulated peers. Work over sequential is the same to two decimals.

| Leaves | Seeds | Seconds |
|---|---|---|
| 64 of 50 ms | 24 | 1.38 to 1.39 |
| 1,600 of 50 ms | 8 | 9.35 to 9.45 |
| 48 of 10 s | 60 | 50.0 to 51.0 |

Any member can send false notices, and so delay a job at f = 0 by 3.6 s and eight of its longest steps, where a step counts as at most a minute. No notice moves that limit.
A dropped outcome is dear, as the loans have been released by then: the 11 jobs took 68 to 127 s, where the wrong answer took 46 to 62 s. The keepers' load from notices was not measured in a large grid.

**Test.** `SlowAuditTest.norWhenABackupOvertakesTheAudit` delays the panels, and 29 of its 60 seeds fail without the fix. Two directed tests check the wait and its limit.
The cheat who changes auditors is now convicted in time on all 300 seeds of its test, though it still wins whenever no audit draws a lie.

**What is left.** A conviction still comes too late if the audit outlasts the limit, if a keeper misses its notices, or if a quick audit finds its difference only after the grace.
