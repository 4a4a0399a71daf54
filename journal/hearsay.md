# What is believed without a certificate

Five known bugs had one cause: an unsigned field was believed with no budget and no end. A model then read every message of the work protocols,
and asked how one member can get a wrong value certified, fail a good job, get an honest member shunned, or stall a job without bound.
It found no way to the first three at f of 1 or more. [The table](../docs/protocol/loans.md#hearsay) has each field and its limit.

It found these stalls: [endless loans](bugs/endless-loans.md), [a hidden solution](bugs/hidden-solution.md), [stolen tickets](bugs/stolen-tickets.md),
[returned loans](bugs/returned-loans.md), [stranded checks](bugs/stranded-checks-stop-other-jobs.md) and [old certificates of lost bytes](bugs/false-losses.md).
A checker also remembered long answers by their basis alone, which two jobs of one researcher can share. It now adds the task's ID.

## The backstop

`Standstill` knows no lie. A holder with no new certificate for two minutes and four steps forgets the suspects that it was told of, and takes its two oldest
loans or waiting tasks back. The next time, twice as late, it also disbelieves the notes in ledgers. `StandstillTest` shows that on one holder.

No whole-grid test needs it: in each that was tried, a backup came first. It does fire in honest long jobs, where it costs a hand-over.

## The two holes in the ledgers

A task's certified outcome clears its ledgers, and is itself kept for 10 s. So a holder can finish a task, have its homes cleared, and keep the result to itself.
That loses the task's work, as a holder that deposits nothing does. It is bounded: the next holder is another member, and has 40% of the task's age,
which soon passes the time that the task takes. The ledgers of a large value stay, and a stranger can no longer void them by calling the value lost.

## Delays that were suspected of having no bound

`quarry lab sim liar-delay`, 16 simulated peers, seed 1. All 395 jobs ended with the right value. Alone they take 8 to 31 s.

| Lie | Most time added | What bounds it |
|---|---|---|
| false hints | 40 s | a hint that work rests on is certified after 10 s, and any other by its age. Each hand-over comes 40% later than the last, so a step and its check come to fit between two |
| false suspects | under 1 s | a peer believes one name for each 16 members, and the backstop forgets those |
| needless loans | 42 s | nothing did. Now [turns](bugs/endless-loans.md) do |
| long batches | 32 s | rations |
| false losses, false merges | 30 s | one fetch, and six merges for each member |

The aim of half the job's time, a step and 3 s was missed in 26 of 390 runs, by up to 4.2 times. The run on 10,000 peers in which
[false hints held two jobs](parallel-simulation.md) for 15 minutes was not repeated.
