# A second reading of 0.4.0's changed tests and protocols

A model that wrote none of the changes read the diff of every existing test from f38066eb to a615b88c, and most of that of `core` and of the peer's network, disk and updates.
It found no wrong answer and no loss. All figures are simulated. Another model [read its last changes](#a-reading-of-the-late-changes).

## Tests

| Test | Change | Verdict |
|---|---|---|
| `chaos-all` | Some seeds have lines, on which bad weather did nothing | **Weaker; restored.** Messages are lost, repeated and delayed there too. Seeds 1, 5, 9, 13, 17 and 21 of 40 peers pass |
| `OutbreakTest`, five tests | No faulty machine sat on the first panel | **Weaker; strengthened.** Two may again, too few to split it. Nine cases also passed once with no such filter |
| `RefusalTest`, `SubstitutesTest` | `identityHashCode` is allowed, and any value passed | **Weaker; strengthened.** `RepeatabilityTest` now compares it across JVMs and steps |
| `DrawsTest` | Three seeds for two | Stricter, and its bound holds on ten. But its liar was always weak: see below |
| `OutbreakTest`, the withheld item | The lie comes earlier | As strict: it still fails with the old `Quarantine`, as do the two other new cases |
| `EndlessChecksTest` | An eviction is forced; one more case | As strict: the unforced run stays, with the same limit |
| `InputsOnDemandTest` | The lower bound is 160 bytes less; one more case | As strict: that is rounding, and the upper bound is the same |
| `NeedlessTasksTest`, `InputSharesTest` | Expected failures must now pass | Stricter. The second passes on its own seed, and two others are expected to fail |
| `PayloadFilesTest`, `OperatingTest`, `DeckTest`, `UpdateTest` | More is asserted | Stricter |
| `PayloadTransferTest` | The damage keeps the CRC | As strict: false bytes would not otherwise reach the receiver |
| `ForgettingTest` | `Credit` may outlast a job | Within its rule: a cache of fixed size |
| `SignedBodiesTest`, the runtime's pinned hashes | Pinned again | Sound for unreleased versions. Fields were only added, and tasks, steps and fuel are the same |
| Ten cases of the corpus | No longer refused for their classes | Stricter: they must give plain Java's value |
| `PageTest` | Clicks are a second apart | As strict: quicker ones have two tests of their own |
| `AllowListTest`, `ProbeSource`, `ScriptTest` | Leave out stand-ins, clocks and `fleet` | Only new things are left out |
| `CrewsTest`, much code | Twice the time of its first form | Loosened after it failed. It is new, and now shows only a quarter of a share |
| `ProfileTest`, new cases | A mean for a maximum; two miscounts in five | Loosened after they failed. The strict count is an expected failure; nothing holds the maximum |
| `scripts/mixed-grid` | Follows `submit --retry` | Sound: answers are still compared. It does not show that jobs are saved in 10 s |
| `audit/test_judge.py` | Deleted with its judge | The other judge has rules for the same faults, but is tested with only one planted violation of each |
| The rest | Names, arguments, moves and added cases | No assertion is weaker |

## Protocols

| Suspicion | Result |
|---|---|
| Cancels put honest lenders in debt | **True, and [mended](bugs/cancels-put-honest-lenders-in-debt.md).** Pauses, splits and games did not slow a job, on two seeds each |
| A checker raises its odds by claiming no wait | **True, and open.** If it also takes every batch that it wins, it gives 1.23 times its share of verdicts on 600 leaves of 2 s, as it did before these changes. The cause was not found. `DrawsTest` has the expected failure |
| A pool of three makes that worse | No: 1.04 on seven seeds. I first counted requests and saw 1.25, but that liar turned most of them down |
| Quick second checkers favour whoever is never late | No: 1.04 of its share, and 1.02 before |
| Speed was bought with audits | Not by the rules of the draw. At f = 0, four shapes had 22, 6, 33 and 32% of their items audited, and 24, 6, 33 and 34% before. Quick rounds make a quarter fewer items |
| A false report gets a graph untiled | Not in 16 runs. A holder that withholds results makes a graph of 4 s take up to 49 s, and 64 s before |
| A relay that drops under a quarter stays | Not if it drops blindly: `SimTransportTest` has the case |

## Only read, and not tested

- A relay can tell the question for a receipt from other envelopes. If it spares that and drops under a quarter, or repeats old envelopes, it is not found.
- A member can have every gateway survey usage, which costs 384 questions each, every three minutes.
- A worker passes a chunk on only after its CRC, which the peer took of hashed bytes. That stops rot, and no other member writes there.
- A finished part needs certified graphs from the root down. A publication needs the charter's key.

## A reading of the late changes

| Change | Verdict |
|---|---|
| `RevisionTest`, pinned again in e7582c26 and 635c051b | Sound for an unreleased runtime. Each changes a tag of the top join, and 8 of 18 hashes. Tasks, steps and fuel are the same in every line |
| Weather on lines | As strict: it makes the same draws as without lines. It hits a relayed message once, and spares the relays' own messages. It had no test, and now has `WeatherOnLinesTest` |
| `CancelledLoansTest`, `EndedPartsTest` | Stricter: expected failures must now pass |
| `ForgettingTest`'s strings | Only names changed |
| `LendersCredit` puts debts in force only when a debtor lends again | **Laxer on a waster, and kept,** since the earlier form broke the two seconds. `WastersTest`'s case of needless loans passes with debts ignored, so `DroppedLoansTest` now guards them |

One liar among eight peers lent each thief an endless task, and renewed it for 12 s. The job had 640 s of work. These are seeds 1 to 6.

| Debts | The liar's loans | The job's seconds |
|---|---|---|
| Ignored | 52, 277, 246, 261, 251, 242 | 451, 333, 370, 335, 299, 316 |
| In force after any loan | 22, 17, 21, 18, 26, 21 | 372, 319, 375, 330, 404, 337 |
| In force after a debtor's loan | 45, 42, 40, 44, 42, 46 | 422, 282, 265, 332, 337, 296 |

So thieves come back twice as often as before, and the job's time differs by less than it does between seeds.
From the code alone: a thief that avoids a debtor gets no loan from it, so the debts lapse after 30 s, and the waits of 32 and 64 s are cut short. The thief then refuses only the first of the loans that it asked for.

## A reading of the last changes

A third model read the changes from 4625eecf to 5e271213 in `core`, `model`, `client`, `peer` and the runtime's engine and search, and every changed line of an existing test. Nobody else has read its own changes.

| Test | Verdict |
|---|---|
| `OutbreakTest`, 11 of 60 voters gone | **Weaker, and restored.** The new row pinned a rule that [gave wrong answers](absent-voters.md#why-the-tenth-came-back). It now demands the redo, and a row with 4 gone demands none |
| `OutbreakTest`, a lost specimen | As strict: whoever first sends the specimen now loses it. The seed and the assertions are the same |
| `OutbreakTest`, restarting keepers | Stricter: six restarts with lost questions replace three |
| The audit's `--untimed` | No weaker than before. It excuses only late answers, and only in `audit local`, which used to bind just five rules. CI on a small machine still does not hold the ten seconds |
| The audit's judge | Stricter: 10 s in place of 11, exit statuses, cancellations that nobody asked for, and jobs that ran unacknowledged. Only the new reads by name may be refused |
| The audit's `strike` | Stricter: a job must end within 240 s and before the lost peers are replaced. The old wait of 40 s was not judged. `audit local` has 10 peers in place of 8, so it no longer runs with six keepers and no spare |
| `EndedPartsTest`, `HeapTrimmerTest`, `NurseryTest`, `LongSearchesTest` | Stricter: each old case stays or has an equal, and one expected failure must now pass |
| `TopJoinWalkTest` | As strict: its list has the new tag |
| `ProfileTest` | Unchanged in the end. Its strict form went with [the fix that was taken back](bugs/miscounted-progress.md) |
| `CostOfAConvictionTest` | Unchanged. It passes again because that fix went, and [the fault that it found](bugs/two-holders-of-a-root.md) is still there |
| The simulator's invariants | As strict: only the new checks are paced by the size of their state |

- **Uploads.** By reading, one member's probes in invented names could fill a keeper's [places for uploads](admitting-uploads.md) for as long as any real upload flowed.
- **The manual.** The rewording weakened no promise. It had moved one bound out of `guarantees.md`, which has it again. The known issue on shared bugs named only large jobs, and small ones have it too.
- **Found sound by reading:** the states of `KeptRoot`, `Holding` and `VoteCollector`, the HTTP deadline, re-cutting, the crumbs of rounds, asking after ended jobs, games' thresholds and trials, and the top join's tag.
- **On ten real peers,** with two killed and one paused, five jobs gave the values of `quarry run`. They had large values in rounds, for which two peers re-cut, and/or searches, and a top join whose tasks share an object.
  With three more paused, HTTP answered "busy" within 2 s, and a retry saved the job. In `lab run liars --tasks wait`, 20 jobs ended right beside 33 lies.
