# What one liar could do

The promise has two halves: with at most f dishonest owners a result is right, and the job finishes. I read the code
for ways to break either, wrote each as a kind in `quarry.sim.liars.Lie`, and ran the kinds before fixing anything.

No kind got a wrong result, an honest peer shunned or an exception. Four stopped a job for the whole hour that a run
may last. The table gives the slowest job's seconds, at worst over seeds 1 to 6, with one liar among 40 peers at f = 1.
Without liars it is 16.

| Kind | Before | After | Cause | Fix |
|---|---|---|---|---|
| `FALSE_SNAPSHOTS` | never | 71 | A backup's date was capped by the holding's age, which came from the same snapshot | Cap it at a minute |
| `INVENTED_RESULTS` | never | 20 | A forged result was dropped, but the loan stayed and the liar got the next | Lose the loan, and lend that owner nothing for ten minutes |
| `FALSE_HINTS` | never | 41 | A false "true" dropped all siblings, and saying "checking" put the backup off by 75 s | Certify decisive hints first; "checking" earns 3 s |
| `FALSE_PROGRESS` | 2,121 | 16 | Each move to a "successor" withdrew the backup | A move keeps the backup on offer |
| `ENDLESS_CHECKS` | never | 191 | Checks go first, and the requester sets the fuel | Ration each owner's time |

The fixes went in together, so the causes are from reading and not from one run for each. The rationing was changed
once more after this table, as follows.

## Rationing checks

My first version let an owner who was over its ration use cores that had nothing else to do. That looked free. But a
core that runs a check is not idle, so it never steals, and two owners' waiting batches filled a checker's queue. One
seed with 100 peers took 2,662 s, and one with a bloc of two never finished. Now such batches wait, and do not count
towards the queue: the first seed takes 46 s.

The first burst was 50 s a slot, because honest steps take 30 s. That was the worst delay that a liar could cause: up to
649 s with a bloc of three. On real processes, `liars` seed 13 ended no job in 130 s, as every checker gave the flood its
whole burst at once. A long honest step needs no large burst, since it is never pre-empted; it only needs its batch not
to be stopped afterwards. So the burst is now 2.5 s or more, and a batch that has begun may run one long step and 3 s
besides. The same seed then had 31 of its 32 jobs ended in 60 s.

The same runs showed a mistake made minutes earlier. A thief that reported its last check under way was given one and a
half times the task's age before a backup. Adopted loans inherit an age, so a peer whose checks never ended held three
jobs up for over two minutes. The allowance now counts only the step that the lender itself watched.

## False hints

Signing hints would not help: an honest peer passes on what its thieves told it, so a false hint convicts nobody.
Certifying every true hint would check much more than a game's proof tree. Certifying only those that would end a wanted
search is free, and a search for one solution then takes 27 s with the liar and 29 s without (16 peers, 6 seeds).

A game is harder, since a false hint is found only when the whole search has ended on it. The table gives mean seconds for
3^10 leaves of 50 ms on 16 peers, where no liar gives 20. The quick liar hints "true" at once; the patient one does the work
first. Neither signs anything.

| Defence | Seeds | Quick | Patient | Broken machine |
|---|---|---|---|---|
| None | 8 | 86 | 61 | 22 |
| Suspects, passed on with loans | 8 | 51 | 43 | |
| And lenders doubt quick hints; hosts audit 0.5%, not 1.5% | 16 | 27 | 39 | 31 |
| And a host's audit is sent at once, at 0.3%; distrust after a backup | 16 | 30 | 35 | 22 |

An earlier try, in which only the lender that was deceived distrusted the thief, had not helped: each lender had to learn
for itself. Names can travel without proof because a false one only costs an early check.

The third row made a broken machine worse, and that exposed an old bug. A hint drawn for audit waited for its batch to fill,
and by then its parent had usually folded it away. The machine told 138 lies before it was caught, and now tells 16.

The patient liar still costs about one wasted search. To catch it early, lenders would have to certify a large share of all
hints, which costs more than the proof tree does.

## Needless loans

Nothing shows a thief that a job needs a task. A chain of certified spawns from the root would not help, because the liar
can lend the real root again and again. So I measured the harm instead (`NEEDLESS_LOANS`, 16 peers, a job of 27 s, 4 seeds).
A liar that only answers idle thieves made it 31 s. One that also pressed deep tasks on busy peers made it 763 s or more, and
two seeds never ended, since a peer runs its deepest task first. A thief now takes only what it asked for, which gives 35 s.

## The date of a proof

Anyone could publish an old proof with a new date. Signed dates on the panel's votes would not do, as honest peers can be
asked the same question again. The liar's own signed date would not do either: it would backdate its lies. The date is now
in the basis, which both sign, and it may not precede the job, which the researcher signed.

Reading for that, I found that a checker did not compare the basis named in a host's vote with the one that it signed. A
false one would have spoilt the proof against that host.

## Found by reading, with no failing run

- Anyone could take a lease on a task and then ask for its hand-over. `HIJACKED_LOANS` only doubled a job's time, but
  nothing bounded it. A thief now first holds the task for a sixteenth of its age. [That was not enough](rivals.md).
- Signatures do not cover unknown fields, so a padded vote could swell an honest peer's messages. Both are now capped.
- Peers kept the latest proof against an owner while the bulletins kept the first, so one lift could miss some peers.
  A lifted proof also stayed on the board, where it blocked the next one for an hour.

## Left open

A member can still fill idle cores with needless tasks, and nothing names it. After a lift, anyone who kept another of
that owner's lies can have it shunned for the rest of the week. A host that backdates its questions is not shunned for lies
in a job that is older than the shunning time.
