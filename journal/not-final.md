# A value without a decision

**Problem.** A job whose keepers had no quorum was stranded: its researcher got nothing until they returned, or ran `submit --resume`,
which needs as many members online as a new job. Release 0.3.0 had six tests of this that were expected to fail, and each earlier mend had
moved the edge by one seat or one restart. Reading the code showed three separate faults:

1. A keeper lent the root only after it had heard from a quorum in this run. So if the survivors restarted, the work stopped too.
2. A certified outcome lived only in the memory of the keepers' agenda. A restart lost it.
3. No answer to a client could carry an outcome that was not decided.

None of these needs a quorum to be right. An outcome is signed by f + 1 members, and two peers may always work on one task.

## Options

| Option | Why it lost |
|---|---|
| No consensus: the first certified outcome or signed cancellation that a reader meets is the end | A cancellation and a value can both exist, so two readers could be shown different ends for good. It would have removed most of `keepers` |
| Let fewer keepers decide after a long silence | Silence looks the same as a split, so both sides could decide. The six stranded cases are exactly those in which a keeper cannot tell |
| Have the client resume the job by itself | It needs a whole new committee, which a grid that has just lost one lacks. It also gives a second ID, and needs the owner's key and a client that is running |
| Copy the undecided outcome to the closest peers, as an end is | It needs a rank between "running" and "ended" in the repair protocol. The promise rests on one whole copy of the job, and whoever has that also has the outcome or can make it again |
| **Keep the consensus for the end, and take the work and the value out of it** | chosen |

## What was built

`Runs` lends the root without a quorum, `Undecided` keeps the outcome and any cancellation, `OutcomeOffers` is the gateway's rule, and
`SecondOpinions` the client's. `StandIn` covers a job whose keepers are all gone while an heir or a cache still has its code. The votes, the
catch-up rule and the Spin model did not change.

**Half-saved and expired jobs.** My first plan was to run every copy. Two existing tests forbid it: a half-saved job whose retry is later refused
must not have run, and its keepers hear exactly what those of an acknowledged job may hear. The client could tell them, but that adds a round and a
write to every submission. Instead a copy runs by itself if its disk says that it has seen a quorum, which is written within half a second of
the save, and otherwise when a client asks for the job. Asking is what a researcher does anyway. A copy older than the retention waits in the same way, so an old backup starts nothing.

**Cancellation.** Once work goes on without a quorum, an endless stranded job could burn cores for ever, since its cancellation cannot be decided
either. So a keeper stores an overdue cancellation and stops the root. It goes on showing an outcome that it already has, since cancelling a
stranded job to tidy up should not hide its value.

**Convictions.** The time between a certificate and its decision was milliseconds and can now be days. An outcome that comes to rest on convicted
members alone is therefore dropped, taken off the agenda and made again.

**When to show it.** These times are judgements, not measurements. 30 s is longer than a restart or the replacement of a keeper, so those show only the end. Going by
time alone would show healthy jobs with large values on slow links as not final. Going by the count of voters alone would miss keepers that answer
gateways but not each other. So both count: 30 s without a quorum, or two minutes and the time to copy with one. A job that ends within 5 s of
its certificate costs one timer, and no write or message.

**Liars.** A lying keeper's claim counts only where there is no quorum anyway. A lying gateway holds the true certificate of any ended job, and could hide the end behind it,
so the client asks others first. At f = 0 one member can sign a whole fact, so a single denial refutes an outcome that has one signer.

## The user's side

| Option | Why it lost |
|---|---|
| `value` at the top, with `"final": false` | A script of 0.3.0 that looks for `value` would take it for the end |
| A new `state`, or a new exit status | Scripts poll until the state is not `running`, or the status not 3 |
| The value on standard output, or in `--output FILE` | `$(quarry result ID)` and a test for the file would take it for the end |
| The follower prints it and waits on | `--json` prints one object, so a script would never get it |
| HTTP's `wait` returns early | A loop that waits for 200 would spin |
| Python's handle stays pending | `concurrent.futures.wait`, as in the manual's example, would hang for ever |
| An export with a mark | `verify` of 0.3.0 ignores keys that it does not know. It would refuse this one for lack of an end, but a person might not run it |

So the state stays `running`, the outcome is under `not_final`, and a follower stops with status 3. The price is that a script which sat out a
long outage now stops early. `result --final` and Python's `final=True` wait as before.

## Checks

| Run | Result |
|---|---|
| 600 simulated strandings on 3 to 21 peers, at f of 0 to 2, with every kind of lie on grids of 12 or more | 568 gave the outcome as not final and the rest ended first. No violation |
| `chaos-all`, 14 peers, seeds 1 to 150 | no violation |
| `audit.promises --peers 10 --no-load --seed 7 stranded` | no violation. After the survivors' restart, every peer gave every outcome within 48 s |
| the same on release 0.3.0 | none of four stranded jobs gave an outcome in 180 s, before or after the restart |

Reading the code again found one bug that those missed: a stand-in that restarted with a discredited outcome never made it again.

## What is left

A stranded job is still [never final](limits-of-stranded-jobs.md). `LastFiveTest.andMakeItFinal` is the expected failure for that.
