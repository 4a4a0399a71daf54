# `quarry leave` lost every result

**How it showed.** A model tester retired eight always-on machines at once, beside eight healthy peers with room. Each said that it had left, and all four results were gone.
Another had four keepers leave in turn over slow links. Each gave up after 3 s, and the job was stranded for good.

**Cause.** A leaving peer waited only for the jobs in which it had a seat, and then erased its disk whatever had happened.

**Fix.** `leave` first has the peer offer every result, and wait for heirs to its seats and for fresh word from peers that stay. One that confirms and then leaves too passes it on in its turn.
If nobody can take a result, or a running job would lose its quorum, the peer goes on and nothing is deleted. A plain shutdown keeps its disk, and does none of this.

**Tests.** `BequestTest`, and `TroubleTest` for the refusal.

**Cost.** Leaving takes as long as the copying. The last machines of a cooperative need `--force`.

That fix left [five faults](leave-misjudges.md).
