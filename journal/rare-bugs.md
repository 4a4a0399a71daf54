# A shared bug that seldom shows

**Problem.** A false certificate was undone only if all its voters were caught within 15 s. A machine that is wrong on 1 task in 1,000 is caught after
about a minute with tasks of 50 ms, and after eight hours with tasks of 30 s. The aim was no wrong job in 200, with 2% of the peers, in jobs of an hour.

## Remembering

| Option | Why not, or why |
|---|---|
| Every pair of voters | Megabytes at the root of a large job. Not built |
| A Bloom filter of pairs | 600 convicts make 180,000 pairs to try, so it would have to be larger than the list. Not built |
| Each peer remembers what it folded, and raises an alarm | The chain of peers breaks every night, and an alarm needs its own proof. Not built |
| **Each host once, with two-byte marks of its checkers** | Past 8 KiB, the busiest hosts count as checked by anyone. It errs only towards redoing, and never for ever, since hosts are exact and a shunned one gets no work |

A leaf's fact now has no sources, where it had one. The decided root keeps them: its motion took 4.7 KB with 50 peers and 7.5 KB with 100, and it grows by 11 bytes a host after that.
What is redone is the whole finished subtree that holds the part. Two members who work honestly and then get themselves convicted can use that, once a week.

## Catching

**Memory alone gained nothing with long tasks**, since nobody is caught in time. But machines with one bug all fail on an item where one has failed. So that
item spreads as a specimen, and every peer runs it, for at most 1% of its time and not in its first five minutes. A peer that differs calls a fresh panel. If it
trusted the specimen's own panel, four plotters could make the whole grid convict itself.

## Measured

`quarry lab sim rare-bug` has the full size, **which was not run**: on a shared machine one seed of 1,000 peers needs over an hour. The runs below use a larger
share and a commoner bug, so that false certificates are frequent and a job still sees about the 2.4 convictions that it would at 1,000 peers. Cells are wrong jobs.

| Peers, faulty share, bug, task, job | 15 s of memory | Memory | Memory and specimens | The same, after the stricter rule for two answers |
|---|---|---|---|---|
| 60, 20%, 1 in 150, 30 s, 20 min | 15 of 60 | 14 of 60 | 3 of 60 | 12 of 60 |
| ... of those, a wrong value | not told apart | not told apart | 1 at most | 2 |
| ... all work over the sequential | 2.03 | 2.18 | 2.34 | |
| 100, 5%, 1 in 60, 30 s, 20 min | | | | 2 of 95 |
| 40, 10%, 1 in 1,000, 50 ms, 2 min | 1 of 60 | | 1 of 200 | |

In the 50 ms job that went wrong, one of four faulty peers was still uncaught at the end, which a job of an hour would not allow.

**The other wrong jobs failed as unrepeatable.** With a fifth of the peers faulty, a dispute often draws five who agree, and specimens multiply the disputes. A specimen's panel now fails no job: with 1 task in 500 and jobs of an hour, 3 of 36 such runs were wrong before, and 0 after.
The chance falls with the fourth or fifth power of the share, so it should be under 0.2% of outbreaks at 2%. That is an estimate.

## The default f stays 1

With b tasks on which the bug shows and a share p, a job has about b p² false certificates and 2bp convictions. It is wrong if it has one of the first, and none of
the second in time. That gives 26% and 2% for the first row without and with specimens, and under 1% for the second, which is less than was seen.
At full size, for one job of 30 s tasks that fills the grid, it gives:

| Peers | f = 1, no specimens | f = 2, no specimens | f = 1 with specimens |
|---|---|---|---|
| 1,000 | 2.4% | 0.03% | about 0.3% |
| 30,000 | 51% | 1% | near 0: the first conviction comes in a minute |

A larger grid is the safer one, so f has no reason to follow its size. f = 2 would cost a third of the goodput, and would still miss at 30,000.
A bug that depends on more than the task gives no specimen. Nor did a job of over 16 MiB, and "near 0" assumed that no faulty voter sleeps and that the job lasts:
[shared bugs in large jobs](bugs-in-large-jobs.md) replaces this design of specimens.
