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

The last four ran side by side. The other lines, and the sweep of `chaos-all`, have not run. Goodput and `lab sim rare-bug` were not measured again.

`scripts/test-released` passed on a grid of 0.4.0, with its manual's Java jobs. It was not run for earlier releases. A model testing the protocols upgraded six peers of 0.4.0 under 15 jobs of both runtimes, and all ended rightly. Both ran before the last fixes.

## Changed tests

Models that did not write the changes read them. They found these weaker, and the rest as strict or since restored.

| Test | What it no longer demands |
|---|---|
| `CostOfAConvictionTest` | With a lost voter, under 1% of repeated work. [That was the unsafe case](bugs/untested-voters-win.md). The old bound is expected to fail, for one shape of three |
| `SpreadKeepersTest`, now `SeatsTest` | That jobs outlive all always-on machines at once, which [was given up](spreading-keepers.md) |
| The scenario `Stranding` | A value when one of the last f + 1 members has a disk that takes no writes. The six failing seeds of [the last checker](bugs/last-checker-never-starts.md) pass for that reason |
| Six programs of the sandbox's corpus | A value when all their fields are marked. They now stop. A seventh, which was right, is expected to fail |
| `pointers.c` | That an address may travel in a union or a `uintptr_t` |
| `ManyWaitersTest`, which is new | That one of its graphs ends: it compares two counters. It never ran against the old code |
| `CommandOrdersTest`, which is new | With one peer running, it forces a busy `revoke` without reading the reason |

## What the second readings showed

Each group of fixes got a new tester, and each tester found a regression or a gap. So did the tester of the repairs. Rules that infer intent broke most often: a table's header, the choice of a constructor, and what a job does with an identity hash code.
