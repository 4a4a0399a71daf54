# The promises of 0.5.0

Every run of `audit.promises`, on 32 cores that other tests shared.

| Line | Commit | Seed | Result |
|---|---|---|---|
| liar | d4ad11d8 | 32404 | **Failed.** All 507 saved jobs ended rightly. One HTTP submission of a folder was answered after 19.1 s, during `flapping`, on cores that were 29% busy. It came 4 s after the last cut healed, and was not traced further |
| default | 9323d337 | 27082 | **Failed.** All 921 jobs ended rightly. `leave` [refused because of a `damaged.db`](bugs/leave-deletes-damaged-db.md), as it now should, and the scenario still expects it to leave |
| liar | 9323d337 | 19932 | **Failed.** All 639 jobs ended rightly. One submission was answered after 15.0 s, untraced |
| two liars | 9323d337 | 8026 | **Failed.** All 332 jobs ended rightly. One submission was answered after 15.3 s, untraced |
| laptops | 9323d337 | 28277 | Passed, with 399 jobs |
| `no_room`, `cramped`, `rot` and the rest of that line | 9323d337 | 32036 | Passed, with 13 jobs |
| liar, three times | while saves were being mended | 32404, 19932 | **Failed,** with [late answers](bugs/lost-offers-of-segments.md). Two were stopped early, and one job had not ended |
| liar | 07fb8de8 | 32404 | **Failed.** All 752 jobs ended rightly. One save took 13.3 s, across three of `flapping`'s splits |
| bad neighbours | 18c8e9dd | 21871 | **Failed.** All 31 jobs ended rightly, but [two were late, and a core was freed late](bugs/hungry-tasks-are-late.md) |
| `heavy` and `comb` | 18c8e9dd | 1 | **Failed** with those two late again. 0.4.0 passed |
| default | 18c8e9dd | 5294 | **Failed.** All 1,387 jobs ended rightly. Two answers were late, one of them "no answer" after 26 s in `broken_uploads`. Untraced |
| two liars | 5c544055 | 27842 | Stopped in its second scenario, with no verdict. `strike` took 540 s at a load of 140 |
| two liars | 5c544055 | 27842 | Passed, with 385 jobs, once the other runs had ended |
| `emptied_cancel` on 5; `graphs`; `evictions`; `second_leave`; `revoke_busy` (each with the rest of its line) | c5397d79 | 9171, 2840, 6324, 477, 32030 | Passed, with 445 jobs |
| `new_contacts`; `last_five` | c5397d79 | 22028, 14705 | **Failed.** All jobs ended rightly. Four answers took up to 12.7 s, with two grids on eight cores |
| `remote_renewal` | c5397d79 | 30434 | **Failed.** [An expired member saved a job](bugs/renewals-after-a-short-invitation.md), and two answers were late. It passed after the fix |
| `long_idle` | c5397d79 | 32629 | **Failed.** All 298 jobs ended rightly. Three waits were too long, up to 6.2 s |
| crews | c5397d79 | 1283 | Stopped with no verdict. 70 peers took 491 s to start on eight cores |
| `tricky` | 8715ee55 | 21764 | **Failed.** All 402 jobs ended rightly. A peer refused connections for 2 s, while it restarted over a damaged database |
| `parts` | 8715ee55 | 18228 | **Failed.** 446 of 447 jobs ended, and 11 answers were late. The other had waited for a dispute, and was being done again after 9 minutes |
| `flapping` with a liar | while uploads were being mended | 8026 | **Failed,** with 40 late answers, an unsettled retry and a job that ended too late, at a load of over 100 |
| `heavy` | after [its fix](bugs/hungry-tasks-are-late.md) | | Passed, at 86 of 90 s |
| `parts` | 6083f4c1 | 18228 | Passed, with 312 jobs, on twelve cores in place of eight |
| liar | f241bc02 | 23038 | **Failed.** 685 of 686 jobs ended. The other was being done again after 5 minutes. One answer was late, and a damaged peer refused three connections |
| default | 4ecd39b8 | 1736 | **Failed.** All 1,411 jobs ended rightly. Two answers were late, by up to 1.1 s, and one peer refused two connections |
| `stubborn`; `slow_leave`; `exodus`; `c` | 00812444 | 24819, 2073, 28517, 22167 | Passed |
| `stranded_at_work` | 00812444 | 974 | **Failed.** All 70 jobs ended rightly, but seven gave no outcome until their keepers returned. The three that were traced waited for adjourned panels. Seven answers were late |
| `searches` | 00812444 | 26044 | **Failed.** All 501 jobs ended rightly. Three answers were late, and a flood of 333 jobs met no refusal |
| `flows` | 00812444 | 22786 | **Failed.** All 513 jobs ended rightly. Six limits of 90 s were missed, and 22 answers were late. A malformed submission got the new 410, which the judge does not expect there |
| `unwritable` | 00812444 | 29513 | **Failed.** All 104 jobs ended rightly. One answer took 11.1 s |

No run gave a wrong value. The late answers and long waits came on full cores, and were not profiled.

`chaos-all` passed the 13 seeds that had failed or not ended in 0.4.0, though later changes have moved their draws. Of 2,650 fresh seeds on 8 to 24 peers, at c5397d79 and 8715ee55, two failed. The 50 from 9300450, on 24 peers, were run later. One of them [fills the heap](bugs/ledgers-fill-the-heap.md).
Seed 9300243 on 16 peers [lost a job](bugs/unwritable-keeper-vacated.md), which is mended. In 9301828 on 12 peers, a last keeper holds back an outcome whose voters it cannot test after a conviction, and its alarm alone cannot have the job redone. That stays, since the outcome may be false.

No line has run on the code after 00812444. [Goodput and a smaller `rare-bug`](cost-of-safe-checks.md) were simulated.

`scripts/test-released` passed on a grid of 0.4.0, with its manual's Java jobs, at 5c544055. It passed for the three earlier releases at 00812444. A model testing the protocols upgraded six peers of 0.4.0 under 15 jobs of both runtimes, and all ended rightly. That was before the last fixes.

## Changed tests

Models that did not write the changes read them. They found these weaker, and the rest as strict or since restored.

| Test | What it no longer demands |
|---|---|
| `CostOfAConvictionTest` | With a lost voter, under 1% of repeated work. [That was the unsafe case](bugs/untested-voters-win.md). The old bound is expected to fail, for one shape of three |
| `SpreadKeepersTest`, now `SeatsTest` | That jobs outlive all always-on machines at once, which [was given up](spreading-keepers.md) |
| The scenario `Stranding` | A value when one of the last f + 1 members has a disk that takes no writes. The six failing seeds of [the last checker](bugs/last-checker-never-starts.md) pass for that reason |
| Six programs of the sandbox's corpus | A value when all their fields are marked. They now stop. A seventh, which was right, is expected to fail |
| `pointers.c` | That an address may travel in a union or a `uintptr_t` |
| `CostOfAConvictionTest` | Extra work under a twentieth. It allows a fifteenth, and the old limits are expected to fail |
| `OutbreakTest` | That a dispute which somebody pursues lapses, which was a bug. One case infects one machine, not two |
| `StaticComparator`, `NodeOfOneStaticRow`, two programs that return identity codes, and one case of `EarlierResultTest` | A value. They now stop |
| `template.cpp` of `BoundaryTest` | That an address may travel in an `int` |
| `EarlierResultTest` | That a record is `==` to itself in the reader, which was expected to fail. It now demands a refusal |
| `SweepTest` | That `1.000` over `2.500` is read. It is now refused |
| `HalfSavedTest` | That 200 submissions begin at once. They are signed 3 s apart |
| The audit's `leave` | That `leave` deletes a `damaged.db`. It expects a refusal, and deletes the file itself |
| `boundary.txt` | A value for a sound program that calls `resize`. The case now calls `assign` |
| `JdkCallsTest` | That `Arrays.equals` pays in full for an `int[]` |
| `CountTest` | A split among 100 peers. It is asserted among 17 |
| `AttemptTest` | A value for "unseen". It now demands a failure |
| `WaitReasonsTest` | One wording. It also takes "changed hands", on more seeds |
| `SearchMemoryTest` | That the runtime alone keeps a solution. Its host hands the leads on, and `KeptLeadsTest` asks that of peers |
| `CommandOrdersTest`, which is new | With one peer running, it forces a busy `revoke` without reading the reason |

## What the second readings showed

Each group of fixes got a new tester, and each tester found a regression or a gap. So did the tester of the repairs. Rules that infer intent broke most often: a table's header, the choice of a constructor, and what a job does with an identity hash code.
