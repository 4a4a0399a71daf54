# One sort key for the run queue

**The problem.** The comparison of two steps used priority within a researcher and CPU time between researchers, so it was not transitive. Of three small jobs, each went first in some order of arrival, even the one of low priority.

| Option | Why not, or why |
|---|---|
| Priority before CPU time for all | A researcher would gain on others by raising all their priorities |
| A researcher counts as their least served job | A tiny job that is kept waiting would carry their large one to the front |
| **Each researcher's steps in order, and the researchers by their first steps** | A priority moves a job only among its researcher's own |

`RunOrder.keys` is that, as a pure function, and `RunOrderTest` checks its laws on random queues.

Ties first went to the step that was queued first. That changed the course of a test of crews, so they go to the job that came first, as they did before.
