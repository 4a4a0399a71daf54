# Tests that passed only on some seeds

**How it showed.** From the list of known bugs: with every seed shifted, sixteen of the simulator's test classes failed now and then.

**Bugs in the peer.**

| Shown by | Cause | Fix |
|---|---|---|
| `KeptWorkTest`: old work was redone | A young holding had stored no ledger when its backup came, and found it released | The first ledger is stored on the second tick |
| `BlobStoreTest`: a fetch failed | A slow source was allowed so long that two lost messages used up the fetch's patience | At most 10 s an answer |
| Uneven draws of checkers | A new pool dropped a member at once | Its time starts when it is filled |
| A task waited beside an idle core | The peer held that core for a request on behalf of fair shares | A peer with an idle core makes none |

A [hung peer](hung-peer-holds-an-old-task.md) and a [wait without a reason](wait-without-a-reason.md) were found the same way.

**Tests that were wrong.**

| Test | What was wrong |
|---|---|
| `BlobStoreTest`, the window | It counted a short last chunk as a whole one. It now counts bytes |
| `HalfSavedTest`, `ParallelWorldTest`, `restartedBoardsLearnAgainWhoIsIdle` | They left their own precondition to chance |
| `CrewTest` | It allowed time for 200 messages, however many cores the seed gave |
| `aLyingRootCannotTurnEveryVictimOnOnePeer` | The root's holder may hold a lowest board too, which has its own bound |
| `SmallJobsTest` | It left the first holder out of a job's hosts |
| `aBlocOfOneMoreWins` | A bloc that is caught before its first loan wins nothing. The claim is that it can win |

**A cheat at f = 0.** One with about a hundred false values went uncaught in 4 seeds of 18. That is what auditing 2% of the items gives:
0.98^100 is 13%. Catching it 999 times in 1,000 takes 7%, more than three times the cost that f = 0 is chosen for. Auditing every fiftieth
item in turn would not help: a host is told which items were drawn, and spreads them over ten witnesses. Neither was built.
[Auditing quick items more often](frequent-cheat-goes-uncaught.md) was.

**Left open.** Further shifts of the seeds, after the fixes, still showed these. None changes a result.

- A job of rounds redid five certified rounds after a blackout or a resumption, in one seed of about 40 (`KeptWorkTest`, seed 1 shifted by
  2,000). Its root had had two rival holders, twice. The guess is that of two certified graphs for one task the shorter was taken. Not confirmed.
- In one healthy job, a keeper's totals dipped for some seconds, so status said that its figures may lag. `aJobThatGetsOnHasNoReason` forbids that.
- One researcher got 0.75 of a fair share in `FairSharesTest`, against 0.8. Its six cases on twelve seeds each fell below 0.8 in 4 runs of 72. Not traced.
