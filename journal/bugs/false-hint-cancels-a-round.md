# One false hint cancels finished parts of a round (open)

**How it showed.** On [1,000 real peers](../where-the-time-goes.md#the-fleet-on-1000-processes), a job in rounds spent minutes on end almost wholly on steps that had run before. That was long before its recall. The fleet's other job in rounds repeated 6%.

**What is known of that run.** Only sums for each minute were kept. It had a `FALSE_HINTS` liar, which told 13,488 lies, and which all honest peers came to shun at a time that the report does not give.
So the bug below gives that symptom, with a liar that was there. It is not shown to be what happened there, or all of it.

**Cause.** A lender goes ahead on a hinted value, but not on a hinted failure, since that would cancel work. But a value can make a failure.

1. A liar hints `true` for a range of a wide join, where a list is due. `TaskGraph.hint` takes it.
2. The `CONCAT` above it fails with "a range of a wide join did not give a list". One step's graph holds several levels of ranges, so that failure decides the outer `CONCAT` at once.
3. `TaskGraph.grow` drops all ranges to the right, and releases their holders as not needed. Their certified parts are put in no store.
4. The true certificate overturns the hint. The join is opened again, and those ranges are lent as new tasks, whose homes nobody reads.

**Evidence.** The simulator ran d0879ac7 with 60 peers of two slots on six campuses, at f = 1. The job was `WIDE_ROUNDS`, with ten rounds of 2,000 leaves of 0.2 to 30 s. One peer lied from the start, and each dropped node was printed.
On seed 2, the root's holder failed its third round in this way, and released three ranges that had 611 s of certified work. Within a minute the same ranges were at work again, and 0.54 of a round's runs had been repeated.

| Seeds 1 to 4 | Today | If such hints are refused |
|---|---|---|
| Joins that failed so, and dropped tasks | 4, 5, 11, 3 | 0, 1, 0, 0 |
| Runs beyond a step's two, over twice the work | 0.17, 0.21, 0.11, 0.04 | 0.03, 0.03, 0.03, 0.01 |
| First runs, over the work | 1.17, 1.12, 1.21, 1.19 | 1.29, 1.71, 1.08, 1.85 |
| Seconds | 952, 928, 903, 729 | 761, 971, 706, 859 |

With no liar, seeds 1 and 2 took 451 and 444 s. Every job ended, and the trial did not compare its value.
Other faults repeated only 0.01, in one or two runs each: sleepers, `NO_CERTIFICATES`, `INVENTED_RESULTS`, and that with `ALWAYS_WRONG`, `GUESSES` and `RARELY_WRONG`.

That commit has 3a982aeb, f327056d and 5f86b4b8, so **they do not cover this.** The first two concern late notes in ledgers, and the third a reading that hangs. Whether those bugs added to the real run's repeats is not known.

**A fix that is not enough.** In `TaskGraph.hint`, if `node.width() > 0` and the hinted value fails `Values.isList`, call `want(node)` and leave the hint. That is the table's last column.
Its test goes in `TaskGraphTest`: a graph `CONCAT(CONCAT(left), right)` gets a certificate for `right`, the hint `true` for `left`, and then the certificate for `left`. Today `right` is placed twice.
It ends most repeats, but first runs rise on three seeds, and two seeds are slower. The likely reason is that the liar's false leaves now reach the next round, which runs on a false value. So it was not kept.

**The proposed fix** adds two things to that, neither of which was built.

- When a join drops tasks on the strength of a hint, keep their certified facts, as `Recovery.salvage` does. Lend them again as tasks with a history, so that their homes are read. That also covers false values of the right type.
- Blame the liar. `TaskGraph.tell` suspects whoever passed the hint up. On seed 2 the root's holders named over 20 different peers for the one liar.

**What failed.** My first fix held back a child's failure while it rested on hints. That changed neither of the two failures that I had traced, since each arises and decides within one graph.

**Not traced.** On seed 2, another half round ran twice while two peers both held the root, for 67 s. Nor was the one failure that is left in the last column.
