# Needless tasks held every core, and a failed graph never ended

**Seen.** A graph has 64 chains of 20 short tasks. The leftmost throws in its 11th row, and from there one chain in eight loops for ever.
On 8 real peers it had not ended after 14 minutes. Release 0.3.0 took 8 s, by luck: it kept all continuations on one peer.

**Two causes.**

1. A tile gives no result until all of its tasks have ended. The graph was to start again plain after ten minutes, by the clock of its present holder.
   A root is handed over far more often than that, which most likely is why the real peers never did.
2. Plain graphs and tiles both run tasks that a sequential run would never start. Once every core has an endless one, the failing task gets none.

**The fix.** A step is *overlong* 3 s beyond its job's others.

- A tile with an overlong step is given up once it has taken 3 s and twice as long as all before it. Both times come from the ledger, so they outlast hand-overs.
- The task that a sequential run would be at takes turns with an overlong step of its job, once it has waited 3 s. Its successors do so at once.

**Not chosen.** Giving up only once a failure has been seen would cost a sound graph nothing. But the failing task may itself wait for a tile that holds a needless one.

**The price.** A sound graph of short tasks with one far longer than all the rest together starts again once, which can double its time.

**After.** `NeedlessTasksTest` ends within a simulated minute, and its three tiled cases did not before. Eight cold peers that shared four busy cores
gave the failure after 23 s for the chains and 40 s for a stencil. A sound stencil of that size took 23 s there.

A later check, with three such graphs written anew, gave each failure on 8 real peers and four cores. They took 65, 73 and 92 s, with the start and the end of the grid.
