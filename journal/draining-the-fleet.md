# Draining the simulated fleet of 1,000

**Question.** Does `fleet` drain with its 20 liars? Each run had seed 1 and four threads of a busy machine.

| | Whole, before the fix below | Without inputs, after it |
|---|---|---|
| End | stopped at 1,405 s, after 55 minutes | drained by 1,060 s, after 37 minutes |
| Jobs left open | 12 saved, and 17 that waited to upload | none of 540 |
| Wrong, lost or late | not judged | none |
| Worst wait for work under the load | 2.0 s | 1.8 s |
| ... and in the drain | 44 s | 5.6 s |

**The whole fleet drained** at 00812444, after 3,192 s, which took 85 minutes on six threads. None of its 561 jobs was wrong, lost or late. Goodput was 0.456 while it was full, and 0.094 with the drain. The worst wait for work was 87 s. That long drain was not traced, and no fleet was run on real processes.

## What held the first run

- One liar [held the end of nearly every long job](bugs/lone-vote-with-no-fuel.md), one for 13 minutes. That is fixed.
- Meanwhile two jobs had 40 and 70 times their work done, which is the mark of [needless loans](appeals.md#still-open).
- Large uploads were admitted at about two a minute.

## The long waits

- The 44 s came when a job with 86 MB of inputs spread over the idle grid. Its reads were served too slowly, and idle peers refused its tasks, as they do while a job's waiting steps outnumber their cores. It counted over 2,000 recoveries, and had its result after about five minutes.
- The 5.6 s were waits for tasks in the name of a job that had already ended.
