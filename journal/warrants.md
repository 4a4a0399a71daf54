# Warrants

**Problem.** One liar could lend needless tasks in a job's name, and honest peers lent their parts on until no core was idle. [Credit](credit.md) caught only a liar who dropped
its loans. [Appeals](appeals.md) gave the job some of its cores back, and stopped no needless work. A job of rounds cost up to 12 times its sequential work, and took five times as long.

Both earlier entries rejected a voucher from the lender's own lender, and a certified chain, each alone. The first lets a liar invent tasks under one true loan, and the second lets it copy true ones.
Together they close both holes. [The manual](../docs/protocol/loans.md#warrants) describes the result.

## The liars

`sim/liars/FalseLender` works honestly, and answers every thief for whom it has no task with a needless one.

| Way | What it lends | What stops it |
|---|---|---|
| Invents | a task of years, with no warrant | the demand |
| Invents under a loan | the same, with a true sponsor's signature and a false trail that claims a long step | the audit |
| Copies | a true part of its own loan, with true warrants and trails | the sponsor's count |
| Copies the root | the job's root | the second keeper's claim |
| Withholds | nothing. As a sponsor it signs no warrant | the deadline of its own loan |

## Results

Simulated seconds on seeds 11 to 13, with all work in the job's name over its sequential work in brackets. Two runs of each step make 2. The target for long jobs was 2.05 times the work and 1.1 times the time.
Seed 11 was used for tuning. The runs after also have the round's other changes to loans and checks, and the liar of the runs before also lent to itself, which adds up to 0.7 on eight peers.

| Liar | | Rounds of 16 x 2 s, 8 peers | Rounds of 4 x 0.5 s, 8 | Rounds of 128 x 0.5 s, 32 | A tree, 32 | A short tree, 32 |
|---|---|---|---|---|---|---|
| None | before | 340-343 | 67-68 | 90-92 | 105 | 1.9-2.1 |
| | after | 342-344 | 66-69 | 89-90 | 105-107 | 2.0 |
| Invents | before | 514-519 (3.2) | 255-261 (10) | 452-513 (11-13) | 109-160 (2.1-3.1) | 3.0-10.4 (6-24) |
| | after | 361-364 (2.02) | 72-73 (2.04-2.08) | 93-95 (2.05-2.10) | 106-107 (2.04-2.07) | 2.5-3.4 (4.8-6.5) |
| Invents under a loan | after | 396-400 (2.07-2.10) | 75-78 (2.16-2.31) | 101-104 (2.18-2.28) | 109-110 (2.10) | 3.2-3.8 (6.3-8.3) |
| Copies | before | 468-511 (2.8-3.1) | 78-87 (2.8-3.2) | 95-97 (2.10-2.15) | 105-106 (2.02) | 2.0 (2.1-2.5) |
| | after | 369-375 (2.05-2.10) | 71-72 (2.09-2.16) | 94 (2.06) | 106-109 (2.02-2.09) | 2.0-2.1 (2.1-2.5) |
| Copies the root | before | over 700 | 278-325 (11-13) | 644-648 (16) | 109-177 (2.1-3.4) | 2.7-3.1 (5-6) |
| | after | 365-368 (2.05) | 71-74 (2.12-2.15) | 95-99 (2.09-2.18) | 107-109 (2.06-2.09) | 2.7-3.0 (4.0-5.6) |
| Withholds | after | 341-344 (2.00) | 66-69 (2.00) | 90-91 (2.00) | 105-106 (2.00) | 2.0 (2.00) |

Before warrants, a liar who invents under a loan was simply one who invents. It misses both targets. Its rounds of 2 s take 1.16 times as long, about what seven peers would need, since those who catch it take none of its loans.

`fleet` with 200 peers, two minutes of load, no inputs and no drain, on seed 41, one run each, just before and after warrants. Its four liars lent nothing needless, so this shows only the cost.

| | Goodput while full | Worst wait, s | Events | Wrong, lost or changed |
|---|---|---|---|---|
| Before | 0.469 | 1.08 | 2.12 million | 0 |
| After | 0.478 | 1.00 | 2.10 million | 0 |

`chaos-all` kept every promise on 100 fresh seeds from 731000, with 490 jobs. That was before the slower leases and two late fixes, after which ten more from 742000 did too.

## Options

| Option | Why, or why not |
|---|---|
| Every loan is countersigned before it is lent on | A signature and three messages for each loan, at the peer whose messages set the pace of rounds, and two round trips at each level of a tree. Not built |
| The lender signs its steps, the sponsor runs them, and a panel convicts | The sponsor needs whole graphs, and keepers would start workers for every job. Shortcuts, recuts and tiles all give a task a second graph. Not built |
| The lender shows only a window of the trail | It knows the window before it chooses the trail, and puts a true link there |
| **The holder demands, at a random time, and audits** | Chosen. It has the code and the core, it is the victim, and a loan of under 200 ms costs nothing |

The penalty is mild on purpose: a doubted member's loans only wait for their warrants. So a false doubt costs two round trips, and the name can travel as hearsay to every peer below the loan.
Without that, each peer would have to be cheated once, with the whole idle grid behind it.

## What failed

- **Audits of every new loan, within a budget.** Honest leaves ran the root's steps again, which took a deep recursion from 2.4 to 3.2 runs for each step. A liar only had to call its step long to be put off.
  Now a loan is audited once, when it has cost eight steps.
- **Doubt that wore off with ten good warrants.** A liar who held the root bought a lie with every ten true loans. Now only the overdue warrant itself ends the doubt.
- **Excusing a loan that finished before its answer.** Copies of a leaf all did. With a sponsor who signed for a holder's own task, they cost 4.4 times the work.
- **Never signing for a holder's own task.** A step that is kept at a hand-over may have a backup, and a step of 20 s then took 47 s with its check, not 40.
- **Two keepers for every root.** A job under its last keeper stood still. That keeper now shows the job's record.
- **A loan that waits for its warrant has a node and no place.** A parent came to share one, found its fact, and the late start ran the task again and broke an invariant.
- **Whole trails.** Five graphs of 16 MiB made a message that could not be sent.
- **A copy of the root that was left resting** took the true holder over when the keepers chose its peer, and set the job back by 70 rounds. It is now dropped first.

## Found on the way

A peer that no longer held a task did not answer a take-over, so a successor waited 0.9 s for each round of a chain. With a flood of checks, one run in 24 took 25 to 30 s and not 10. It now says that it has nothing.

## Still open

- Each peer can be cheated once in ten minutes by each liar, for a few seconds or eight steps. That is a large part of a job of two seconds.
- Needless loans of under 200 ms are never asked about. A liar who ends longer ones before their answers is doubted only until it has shown a few true warrants.
- A liar who holds a true loan can give its waiting tasks false values, cut it in several ways, and have three holders for each part, until that loan is backed up. As the root's holder it has seven sponsors, who count apart.
- A root's first step needs no warrant, so a liar can have idle peers repeat a long one while the job runs.
- A lender who calls its trail large puts the audit off, by up to ten CPU minutes. An honest trail of over 32 MiB cannot be shown, and such loans go back after that time.
- Two members who plot can sign for each other. The audit then shows only that a task descends from the one that they name. Appeals would have given such a job some cores back. That case was not measured.
- Turns among a peer's loans, and backups that do not wait for other work, were made for needless loans. They stay, since true tasks to the right of a failure may not end either. No ablation was run.
