# Fair shares

**Problem.** When one researcher fills the grid with 100 jobs, each other must get within 20% of an equal share, on 16
cores as on 140,000, though no core is ever idle and each change of job costs a code load.

**Measure.** `quarry lab sim flood-search` (plain tasks) and `flood` (whole peers). Leaves take 50 ms to 30 s, Pareto.
A share below is core time over an equal share. Only the final design is in the repository.

## Why count at all

Ranking researchers by hash on each core needs no accounting, but it deals cores out at random: on 16 cores a share is
3.2 with a standard deviation of 1.6 (arithmetic). It also needs a way to find one researcher's tasks. The board trees
were there already, so they add up each researcher's cores, for about 12 bytes a researcher in each report.

## What was tried

| Rule | Result |
|---|---|
| Every core runs the researcher with the fewest cores, with 12% of dither | All peers see one census, late, and stampede. At 1,000 peers shares swung between 0.3 and 3.1 every 6 s, and the swing grew; about 200 code loads a second. |
| **Keep the order; change it by chance, in step with the gain** | The same run settled by 30 s, with 11 to 31 code loads a second. |
| Ask the same lender again when a claimed loan proves tiny | No effect on 16 peers (slowdown p99 2.2 to 2.3 with, 2.1 to 2.3 without). Removed. |
| Grant a claim even if a poorer researcher waits here | Seven times the grants, and median slowdown 1.95 for 1.49. Not taken. |
| Half the pace of claims | At 500 peers the least share fell from 0.90 to 0.76. |
| Twice the pace of claims | At 4,000 peers the flooder fell to 1.1, but shares spread from 0.68 to 1.52, with seven times the code loads. |
| Faster turns on every small grid | Shares improved, but median slowdown rose from 1.4 to 2.2. **Kept only for machines of several cores**: on 4 machines, seeds with a share under 0.8 fell from 8 in 30 to none. |

A loan cannot be lent on before its first step, so one granted behind a 30 s step stalled its job: slowdown reached 5 to
9 on 16 peers. Claims now go only where the youngest step is young, and the thief gives back a loan that is stuck.

## The flooder's remainder

At 30,000 peers and 200 researchers the flooder kept 17 shares, 9% of the grid. We guessed that its long steps were still
draining, and moved the measurement from 15 s to 30 s after the others arrive. It still had 18. Its old subtrees lie on
nearly every peer, and are what a core falls back on whenever a loan runs out. Random claims hit those cores too seldom.
So a peer that runs a rich researcher now looks for a poorer one itself.

| 30,000 peers, from 30 to 50 s | Others' shares | Flooder |
|---|---|---|
| claims alone | 0.82 to 1.02 | 18.4 |
| **and peers leave the rich** (before the faster turns above) | 0.84 to 1.06 | 7.5 |

## A census with a memory

A new job claims its cores one by one, and is never paid back for the wait. So we let each root keep a 20 s average of
every researcher's cores over the level, and count the cores of one who had had none for half. A newcomer then claims
past its share for a while.

| | Plain census | With a memory |
|---|---|---|
| `flood`, 16 peers, f = 1: worst `slowdown` in seeds 1 to 3 | 3.5, 3.8, 3.7 | 3.0, 3.4, 4.1 |
| the median | 2.4, 2.3, 2.4 | 2.1, 2.2, 2.4 |
| `flood-search`, 4,000 peers, 80 researchers: others' shares | 0.87 to 1.12 | 0.85 to 1.42 |
| the flooder's | 2.6 | 1.5 |
| code loads for each core and minute | 0.29 | 0.61 |

It missed the target of 3 in every seed, took shares out of their 20% and doubled the code loads, so it was dropped.
Other weights were not measured.

## Where it falls short

- With about 20 machines to a share (4,000 peers, 200 researchers) shares spread from 0.71 to 1.32, over
  60 s as over 20 s. The loop has no memory, so a researcher who was short is not paid back.
- With 30 researchers on 16 cores the least share is about 0.56.
- On 16 one-core peers a small job could take over 2 s to start, until [steps could pause](small-jobs.md#pausing-a-step).
- At f = 1 checks come out of a researcher's share, so slowdown starts at 2. A job of 10 s then has
  5 s to claim its cores one by one and to wait for its last checks, and [misses 3](release-0.1.0-figures.md#simulated-fair-shares).
  Faster claims are the "twice the pace" row above.
