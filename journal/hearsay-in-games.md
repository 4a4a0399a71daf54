# Liars in a search that believes hearsay

**The problem.** [Private tables](games.md) keep a game at about 2.5 times one thread on 16 workers. A model of another design reaches about 7: workers believe each other's large table entries,
one holder keeps the top of the tree as a graph, and only the final proof is certified. But a crew of 256 holds five liars, and that model had never met one. This entry settles how a false entry is found and undone.
All figures are from the model. [What was built](teams.md) keeps its audits, and has terms in place of its claims that name their children.

## The design that was chosen

1. **A large entry is a claim:** "this bound holds if those of these children do". It names its position, its finder and the large children that it used. An entry weighs at least as much as each entry that it used, so a small entry never rests on hearsay.
   An honest finder can therefore sign a claim, whatever it was told. The holder takes only claims that lie below the leaf that it gave out.
2. **A claim stands only while all that it names stands.** The holder applies that one rule when a claim arrives, after a lie and after a crash.
3. **To check an answer is to check the claims below it that nobody has checked.** A checker believes only the children that the claim names, and its own small entries. A claim that has passed stays passed. The final proof is the same check, of the root.
4. **Each answer is checked at once with a chance of 5%, or ten times its parent's share of all the work so far if that is more.** Checks go before the search.
5. **When a claim fails, its finder leaves this search.** Its unchecked claims go, with all that rests on them. The graph keeps its shape and is solved again from the claims that are left. Workers drop their large entries and keep their small ones, and the search goes on with no pause.
6. **A check gets the fuel of two jobs.** A claim that needs more is treated as in 5, but is no proof of a lie: with no liar, claims needed up to 1.4 jobs, and nothing bounds that.
7. **The claims are the holder's ledger.** The graph need not be saved.

**What one liar can cost.** It can never cost the answer, since the root's check covers all that the answer rests on. Each repair removes a member, so k liars cause at most k repairs.
A liar who tells n lies in answers escapes the early checks with a chance of at most 0.95 to the power n, and not at all below a position that has a tenth of the work. A lie that escapes costs at worst the search and the check since it was told.
So the hard bound is k + 1 times the honest time. The measured costs are far lower. The product should also give hearsay an end, and search with private tables once repairs have doubled a search. That was not modelled.

## Method

The model is plain Java with the project's rules, move orders and probes, and was thrown away. A visit is one call of the search. Instances of 18 to 53 million visits stand for ones 32 times as large, with jobs of about 200 ms and a delay of 10 ms each way.
Entries of 2,048 visits are shared. Every finished run gave the one-thread score. A cell is the time over that of a run with no liar and no early check: the geometric mean, and the worst run in brackets.
**Runs with no liar differ by up to 16% when a job's length changes by a few percent,** so small differences mean nothing. A caught liar's core is not replaced, which by itself costs up to 7% on 16.

A liar turns an answer round, or guesses one if its job was cut. The model assumes that checkers are right and that advice is free.

## When to check

16 workers and one liar. Six runs a cell: `Kalah 4 15`, `Score 6 6 3` and `Domineering 6 7`, twice each.

| The liar lies | Only at the end | At the end; its other claims are checked, not dropped | All below a position with a tenth of the work | Children with under 1/32 of their parent's work | **5% of answers** |
|---|---|---|---|---|---|
| never | 1.00 | | 1.23 (1.43) | 1.14 (1.25) | 1.01 (1.05) |
| always | 1.05 (1.14) | 1.14 (1.22) | 1.31 (1.48) | 1.16 (1.34) | 1.12 (1.23) |
| in one answer of 20 | 1.22 (1.47) | 1.22 (1.47) | 1.31 (1.44) | 1.25 (1.44) | 1.15 (1.35) |
| from half time | 1.28 (1.39) | 1.34 (1.51) | 1.28 (1.48) | 1.23 (1.28) | 1.09 (1.20) |
| only below heavy positions | 1.36 (1.61) | 1.35 (1.62) | 1.31 (1.53) | 1.21 (1.53) | 1.10 (1.28) |
| only below light ones | 1.43 (1.47) | 1.45 (1.51) | 1.32 (1.46) | 1.18 (1.32) | 1.08 (1.15) |
| in one shared entry of 50 | 1.07 (1.34) | 1.06 (1.24) | 1.28 (1.46) | 1.16 (1.35) | 1.12 (1.32) |

Checking at random is weak against one well-aimed lie. Twelve runs a cell, on the first two games, with the lie at a random time below a heavy position:

| Lies | Only at the end | 5% of answers | **5%, and more below heavy positions** |
|---|---|---|---|
| none (six runs) | 1.00 (1.16) | 1.00 (1.06) | 0.99 (1.08) |
| one | 1.05 (1.42) | 1.04 (1.28) | 1.05 (1.19) |
| three | 1.04 (1.32) | 1.05 (1.21) | 1.06 (1.19) |

`Reversi 22 2` and `Score 7 6 4453` played no part in that choice. With no liar and no early check they reach 8.6 and 8.4 times one thread, checks included. The chosen rule gave 7.9 and 6.6 with no liar, and 6.3 to 7.9 in twelve runs with the six liars.
So on new games **the worst run took 1.33 times as long, and the rule itself may cost more than the first table shows.** Its checks add a tenth of one thread's work.

## Five liars among 256

One run each of `Kalah 4 15`, `Score 7 6 4453` and `Reversi 22 2`. With no liar they take 6 to 10 s, and reach 24, 42 and 40 times one thread.

| The liars lie | Only at the end | The chosen rule, with eight jobs' fuel for a check | **With two** |
|---|---|---|---|
| never | 1.00 | 1.00 (1.02) | 1.00 (1.02) |
| always | 1.40 (2.48) | 1.45 (1.81) | 1.20 (1.44) |
| in one answer of 20 | 1.16 (1.57) | 1.33 (1.76) | 1.30 (1.57) |
| in turn, each once the one before is caught | 2.19 (2.41) | 1.31 (1.53) | 1.21 (1.40) |

A guessed claim is seldom refuted. It shows by using up its check's fuel, on one core, while the others wait or search the wrong thing. That is why the fuel must be small. No honest worker was shut out in any run.

## Lost peers

| Fault | 16 workers: searches of 20 to 50 s | 256 workers |
|---|---|---|
| one job in 100 loses its worker and table, noticed after 0.6 s | 1.1 to 1.3 | 1.3 |
| the holder dies at half time; 3 s pass, and the last second's claims are lost | 1.2, 1.2, 1.2 and 1.5 | 1.4 to 1.7 |
| the same, and the graph survives | 1.2 and 1.5, so no gain | |
| the last five seconds' claims are lost | 1.4 and 1.6 | |
| all are lost | 1.5 and 1.7 | |

The holder takes in 600 to 3,800 claims a second on 16 workers, and up to 40,000 on 256. The larger figure is too much for a ledger or a volunteer's line, so the least size of a claim must grow with the crew.

## Wrong guesses

- Certifying as the search goes looked best, since one mechanism would also show progress and survive the holder. It doubles or triples the checks in two of three games, probably because it proves probes and branches that the final proof never uses.
- Checking a caught liar's other claims, to save the true ones, gained nothing. Each false one is a repair of its own, about 60 in a run at worst.
- A liar who always lies is the cheapest on 16 workers. It soon makes up an answer near the root, and so brings the final check forward.

## Still open

- A lying holder can waste a whole search, and the design shows no certified progress until its end. The passed checks could serve as that.
- A checker who lies, the cost of advice, failures and cycles were not modelled. Nor were liars under today's stealing with shared entries.
