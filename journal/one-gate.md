# One gate for outcomes

**Problem.** Six classes each decided a part of whether an outcome may become a job's end. The quarantine belonged to the kept root, and began only when the root's holder brought an outcome.
So a keeper that got the outcome first from another keeper [voted for it in the middle of a dispute](bugs/early-proposal-skips-the-quarantine.md). A keeper that ran no root, as for a waiting stage, dropped all notices.

**The rule.** `OutcomeGate` takes every outcome, and says *vote*, *show*, *wait* or *void*. A job's gate stands while the peer has a seat or lends the root.
`Quarantine` only says how long the evidence needs. The root and the committee's anteroom only ask. Those who store or pass on an undecided outcome ask the same gate whether it is void.

| What it goes by | After a restart | For an heir |
|---|---|---|
| Disputes | on disk | asked of the other keepers |
| Specimens and recalls | on disk | handed over with the disputes |
| The limit on repairs | lost | lost |
| Whether a stage may start | [nothing to remember](bugs/doubt-lost-in-pipelines.md) | the same |

A verdict itself is not stored. A keeper that restarts judges again, which costs a second if nothing is in doubt.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Hold any proposal while a dispute is stored | The reviewer showed that it passes the test. It has no time limit, and leaves out the roll call |
| One wait for each certificate | A lying keeper can make many certificates of one value, and each would call the roll. The waits also share counters that tick |
| Let the root pass its outcome straight to the committee | The root must hear of a void outcome to repair it, and the account would be dated before the wait |
| **One wait at a time, and a value passes with any one certificate** | Keepers vote on the value anyway. A second value takes over f false signers. The holder's outcome goes before a proposal, so no keeper can block the gate |

A proposal's account says how long the job's steps are, which bounds the wait. The proposer may lie, so the gate takes the larger of that and what its own root has heard.

**Found on the way.** Nobody checked that a proposed outcome's list of voters was the one that they had signed, so a lying keeper could empty it and pass the roll call. Such an outcome is now void.

**A wrong first plan** for [a lone keeper](bugs/lone-keeper-gives-no-outcome.md) was to count only live keepers, and let the outcome pass. Eight keepers that are cut off from each other would then all pass it, and decide it when the network healed. Hence *show*.

**What stays.** A quorum that never hears of a dispute or a conviction decides. A vote that was cast is not taken back when a dispute comes later.
[The limit on repairs](../docs/protocol/facts.md#limits) is still only in memory. The plan is a signed date in each alarm, so that a stored recall gives every keeper the same limit.
