# The total fuel of a job with a table varies, and decides nothing

**The problem.** Runs of the examples on several platforms gave the same fuel for all but `Perft` and `Score`, which varied by up to 0.4% on one
machine. The manual said that each step takes the same fuel everywhere.

**The cause.** A worker keeps the values of shared tasks and the bounds of positions in a table of bounded size. A secret of that worker's picks each entry's bucket, and so
which entries push each other out. What is pushed out is run again. Fuel of a sequential run, in three new JVMs each:

| Job | Random secret | Fixed secret | A second run on the same worker |
|---|---|---|---|
| `Perft 11` | 2,624,879,432 to 2,626,269,511 | 2,624,554,972 each time | 766 |
| `Score 5 5 -` | 510,688,435 to 510,973,847 | 510,615,859 each time | about 16,200,000 |

**Options.**

| Option | Verdict |
|---|---|
| A fixed secret, or one from the job's hash | It makes the first column constant and leaves the last, which is a factor of millions. And a job could then be written so that two tasks have one fingerprint, and workers that met them in different orders would vote differently. [The seal of an entry](bugs/torn-table-entry.md) also rests on the secret |
| A fixed hash for the bucket, and the secret for the match | Safe, but a second hash on the hottest path of a search, and again only the first column gains |
| Charge a hit the fuel that the entry once took | The total would be that of the plain recursion, which is exponential, and it could no longer bound a check. It cannot work for bounds on a score |
| **Leave it, and show that the total decides nothing** | Chosen |

**Why it decides nothing.** Fuel is used in three ways.

- The limit that fails a task counts that one task, continuation or visit, from zero. A lookup is no part of it.
- A step's total helps its host to choose where to cut. The cut is reported, and checkers follow it.
- A step's total bounds its check. It is left out of the hash that is voted on. A checker that passes the bound, with [its allowance for the table](../docs/protocol/search.md), gives no vote, never another one.

`TableFuelTest` finds by bisection the least limit at which each example ends. Four other workers, with empty tables and with full ones, end at that limit, and fail with
the same bytes at one unit less. It also has checkers with empty tables confirm a host that knew the answer and claimed almost no fuel. The code was right, so this test
passed from the start. The manual, the glossary and the comment on `StepReport` were wrong, and now say "each task".

**What remains.** Checkers that run out leave a step unproven. That costs time and cannot give a wrong value. A test across platforms must compare only the values of such jobs.
