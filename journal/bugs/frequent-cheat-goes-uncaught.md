# A cheat with a hundred false values went uncaught at f = 0

**How it showed.** The job of `LiesTest.witnessesConvictACheatAndItsWorkIsDoneAgain` ended wrong, with nobody shunned, in 10 seeds of 50.
That of `CaughtCheatTest`, whose machine goes bad midway, did in 14 of 60.

**Found by.** The list of 0.2.0's known bugs. Both tests had been given longer jobs, and [a review](../changed-tests-0.3.md) took that back.

**Cause.** Every item had the same chance of an audit, and a host has only some 75 items in such a job. Over half of them take under
128 ms, and together a tenth of the time.

**First fix.** An item is drawn so often that its audit costs 4 ms on average: never under the old 1.5 or 3%, and never over 25%.
An item with payloads keeps the old chance, since its audit must fetch them.

| Rule, simulated | Cheat escapes | Bad machine escapes | Work over sequential, honest 16,000 leaves: mean, worst |
|---|---|---|---|
| Before | 10 of 50 | 14 of 60 | 1.047, 1.058 (12 seeds) |
| **4 ms an item** | 3 of 100 | 0 of 60 | 1.047, 1.054 (12 seeds) |
| 8 ms an item | 0 of 100 | 0 of 60 | 1.055, 1.078 (12 seeds) |
| 15% of a host's first items at each auditor, then falling | 0 of 30 | not run | 1.127, 1.147 (4 seeds) |

The last two break the limit of 1.06 in `auditsOfAnHonestGridCostLittleAndAllPass`.

**Tests.** Both have their first workloads again. The cheat's has four more seeds, on which it escaped before.

**Cost.** A job of 1,600 leaves goes from 1.190 to 1.199. A job whose items all take under 16 ms has a quarter of them run again.
A quick audit also ends a stranger's 3% sooner. Nothing was measured on real processes.

**Second fix.** Independent draws by a dozen auditors can all miss. Now a holder shows one auditor 100 items before it takes the next, and that
auditor runs an item for certain once the chances that it has passed over add up to one. No item's chance is lower than before.

| Rule, simulated | Wrong jobs | Of those, with no conviction | Work over sequential: mean, worst |
|---|---|---|---|
| Certain at 1.5, and a new auditor after each audit | 1 of 200 | not recorded | 1.053, 1.062 (8 seeds) |
| Certain at 1.5, a new auditor after 100 items | 4 of 600 | 1 | 1.043, 1.053 (8 seeds) |
| **Certain at 1, a new auditor after 100 items** | 1 of 600 | 0 | 1.049, 1.059 (12 seeds) |

In the one wrong job the conviction came too late to redo the work, which is the case that `quarry result` warns of.
That was [fixed later](job-ends-before-its-audit.md). `LiesTest.witnessesConvictItOnEverySeed` asks for the conviction and the right value in 166 seeds.

**Still open, and no fix is possible.** If a share p of the items is audited, a holder with n false ones escapes with a chance of at least 1 - np under any rule.
So a dozen or two slow items can pass, and `CaughtCheatTest.aMachineThatSpoilsAFewSlowTasksIsCaught` is expected to fail. A cheat who changes
auditors at will has the odds of the first fix. Auditing every item is what f = 1 does.
