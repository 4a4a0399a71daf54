# An `any` waited for long searches to the left of a true task

**How it showed.** On four real peers, `any(a search of 2^40 leaves, true)` had not ended after 25 s, as on 0.2.0. A ring of three such tasks waited in 3 tries of 6. A sequential run does those searches too, so no answer was wrong.

**Found by** a model that tested [searches in cycles](long-search-in-a-cycle-hides-siblings.md).

**Cause.** Every core works depth first, and a task that an elder sibling may make needless goes only to an idle core. A large search leaves none idle.

**What failed.** Each holder gave one step, every 5 s, to its shallowest waiting task whose `true` would end the search.

| Job | Before | With those steps |
|---|---|---|
| Eight simulated searches, of which one is true at once: the slowest of 28 runs | no end in 300 s | 28 s |
| The search and the true task | no end in 25 s | 7 s |
| The ring: tries with no end in 20 s | 3 of 6 | 4 of 6 |
| `any` of 100,000 tasks, of which the first hundred are quick and the 81st is true | 21 and 22 s | no end in 75 s, twice |

The last row is the usual way to write a search, with the cheap cases first. The core that was working from the left went to a long task, and stayed there.

Throwing such a step away unless it gives an outcome was written next, and dropped unrun. It finds only a true task that is leftmost in a waiting one, and a wide `any` is a tree of ranges.

**Fix.** `Trials` keeps the step, but what it spawns takes the tried task's place in the run queue, and a call that it has begun is not carried on. So the core goes back to the left.
A trial inside one long call is given up after 1.6 s. The gap grows by a second with each trial, so an hour brings some 85 to a holder, and the graph stays small.

On four real peers of a busy machine, in single runs, the true task among eight endless searches ended the job in 16 s. The job of 100,000 tasks, written anew, took 19 s.

**That left a job that never ended.** A trial only joined the run queue, so it got no core if each search was one long call. No task had a second trial, and a holder's own idle cores took no speculative task.
A trial now takes turns with a step of its job that has run for 3 s. One that was given up is repeated for twice as long, and each try counts as a level of depth.
The gap grows by a tenth of a second, but comes to be at least nine times the trial. Cores that are idle at two ticks in a row take their peer's speculative tasks.

| On four simulated cores, seconds | Before | After |
|---|---|---|
| a true call of 10 ms among seven endless ones, in each place | four of eight had no end in 600 | at most 21 |
| the same with a true call of 3 s | four of eight had no end in 600 | at most 80 |
| one of 64 long searches is true at once, in eight places | 26 to 383 | 16 to 85 |

The ring, written anew, ended in six tries of six on four real peers, after 10 to 16 s.

**Limits.** Trials get about a tenth of one core of each holder, and at most some 270 come in an hour. Only inputs whose `true` ends the outermost search get them.

**Tests.** `LongSearchesTest`.
