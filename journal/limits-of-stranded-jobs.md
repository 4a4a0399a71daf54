# What a job can outlive beyond two losses

## It cannot become final

Split eight keepers into five and three. The five must be able to decide, since two may be lost and a third may lie by silence. Let the owner cancel on their side, while the three get the certified value.
The three see just what they would if the five had crashed, however long they wait. Any rule that lets them call the value final gives this job two ends. Four and four are alike: a rule for one side holds for the other.
[Five with a restart](bugs/last-five-keepers.md) are four.

| Other witness | Why it fails |
|---|---|
| The owner signs that they never cancelled | Another of their machines may have |
| The operator signs that the keepers are dead | They may have decided first, and shown that end |
| Most of the grid agrees that they are gone | The same |

An export is the proof of the one end, so it cannot come sooner. `submit --resume` gives the same value an end and an export, under a new ID. [Seats and quota](bugs/half-saved-job-blocks-leave.md) need no decision, and are freed without one.

## Its inputs can be with every keeper

With five copies of each segment, three keepers could lack one, and then gave no value at all. After 15 s in a seat, a keeper now copies the other segments too. Saves and short jobs pay nothing, and longer jobs take 60% more room and traffic.
It does so only while all the inputs that it keeps would fill a quarter of its room. Always doing it would refuse jobs that fit today. An erasure code would need no more room, but every read would have to decode, and 0.4.0's keepers could not take part.
`KnownLossesTest.threeKeepersStillHaveAllOfALargeInput` tests it.

## Its result cannot outlive all its copies

Whatever the number of copies, that many machines can stop before any repair. Only a copy on every peer would do, which is each volunteer storing the whole grid's results. Nothing is lost while one of them returns.
An outcome that is not final [is copied beyond its keepers](bugs/stranded-outcome-lost.md).
