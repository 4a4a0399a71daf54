# An `any` waits for long searches to the left of a true task (open)

**How it showed.** On four real peers, `any(a search of 2^40 leaves, true)` had not ended after 25 s, as on 0.2.0. A ring of three such tasks waited in 3 tries of 6. A sequential run does those searches too, so no answer is wrong.

**Found by** a model that tested [searches in cycles](long-search-in-a-cycle-hides-siblings.md).

**Cause.** Every core works depth first, and a task that an elder sibling may make needless goes only to an idle core. A large search leaves none idle.

**What failed.** Each holder gave one step, every 5 s, to its shallowest waiting task whose `true` would end the search.

| Job | As it is | With those steps |
|---|---|---|
| Eight simulated searches, of which one is true at once: the slowest of 28 runs | no end in 300 s | 28 s |
| The search and the true task | no end in 25 s | 7 s |
| The ring: tries with no end in 20 s | 3 of 6 | 4 of 6 |
| `any` of 100,000 tasks, of which the first hundred are quick and the 81st is true | 21 and 22 s | no end in 75 s, twice |

The last row is the usual way to write a search, with the cheap cases first. Nothing tells a quick task from a long one before it has run, so the core that was working from the left went to a long one.
That breaks a job which a sequential run ends soon, to help one which it does not, and so it was dropped. Steps that are given up after a moment would avoid that, but would find only a task that is true at once, and were not built.

**Test.** `LongSearchesTest.andWhereverItStands` is expected to fail.
