# A newcomer is filled a few records at a time

**Problem.** One of eight members came back with an empty disk, and the grid had 5,000 ended jobs. For 30 s it answered nothing, so every submission was "busy".
Stack samples showed its one thread verifying records. It had asked for every offered record at once, and a record takes about 6 ms. After 0.9 s it asked another peer for each one that was still in its own backlog, so 15,734 copies were sent.

| Option | Verdict |
|---|---|
| Verify on other threads | `core` has one thread by design, and the repeats would stay |
| Ask for a few, and ignore the other offers | the least code, but offers are repeated ever more seldom, up to 256 s apart, so a fill would take hours |
| One window for all sources | a liar's false offers would fill it |
| **Queue the offers of each source, and ask it for eight at a time** | chosen: `PullQueue` |

The next batch is asked for when the last has come, or after 0.9 s. So the thread never has more than eight records of each source ahead of another message. Lines of researchers' lists wait in the same queue.
Running jobs, and the ends of jobs that the peer already has, do not wait in it.

**Measured** with eight real peers and 2,000 ended jobs, once each, on a machine whose cores were overloaded. One submission a second went through the emptied peer, and one through another.

| | Before | After |
|---|---|---|
| Submissions were turned away for | 14 s | 0 s |
| Submissions that failed | 7 of 20 | 0 of 22 |
| Slowest answer | 5.2 s | 3.9 s |
| Copies sent | 3,979 | 2,023 |
| All records were there after | 14 s | 13 s |

**Cost.** One source gives at most eight records in a round trip, which is 100 a second at 80 ms. Past 65,536 waiting offers, the rest come when they are offered again.

**A test that passed by its seeds.** The new timing failed `LongStormTest`, in which a saved job got no end. With the earlier code, at least 12 of its first 120 seeds did the same, though not the eight that it runs.
In all six cases that were traced, the owner had cancelled the job, and its keepers then had no quorum for the test's retention of under a minute. They [drop such a job](bugs/half-saved-job-blocks-leave.md) on purpose, and another test demands that.
The test now excuses just that case, with the same seeds and faults.

**Test.** `ResultCopiesTest.anEmptiedPeerIsFilledAFewRecordsAtATimeThoughOneSourceSendsNone`.
