# Hand-overs that all began at once timed out on each other

**How it showed.** Ten peers with half a core each kept 2,000 jobs, and lost two. A keeper saw 353 hand-overs decided in 20 s, and the threads stayed full long after. A second pair of losses then stranded jobs.

**Found by** model testers, [first in the audit](crowd-on-starved-cores.md).

**Cause.** Each seat found the deaths for itself, and began its hand-over at once. Votes then took longer than a view, so they were asked for again and given up, which made them slower still.
A keeper whose own commit completed the quorum did not send it, so the others had to ask and to copy the record. Each new committee met at once, at about the cost of its hand-over.

**Fix.** Deaths are found once for all seats. Hand-overs wait in a queue that follows the decisions, with the jobs in most danger first. The last commit is sent.
New committees meet when the queue is empty. Repeats share a budget that follows the answers. See [the design](../backlogs.md).

**Test.** `BacklogTest`, and the audit's `backlog`.
