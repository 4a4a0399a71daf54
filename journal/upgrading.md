# Unfinished jobs across a change of runtime

**Problem.** Release 0.2.0 changes the protocol and the runtime together, so no peer of the new grid can run a saved job of
runtime 25001. It must still end, and only once.

| Option | Why not, or why |
|---|---|
| Keep the old runtime beside the new | Two sandboxes and two engines, only for old jobs |
| Run its root on the new runtime | It starts from nothing anyway, so it saves only one command. The root's bytes could mean something else there, the author chose the old rules, and old votes on the same task IDs would contradict new ones |
| Have workers answer its root with a failure | Needs f+1 peers with free cores, and brings old jobs into the work protocols |
| **The keepers decide a retirement** | Chosen. It is one more motion, valid only for a retired runtime. A lock on the old outcome still wins, as any lock does |

The fixture was written by release 0.1.0's own classes, with a hook that dropped the commit votes of one job. That job ends with
its value on peers that have no cores, which shows that the votes were kept.
