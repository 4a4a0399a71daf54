# The host chooses its cuts

**Problem.** Steps were cut by fuel, so that all peers cut alike. But fuel is not time: a loop of sines burns it several times more
slowly than the loop that set the rate. A job spreads by one generation for each step, so `Funnel` took 13 s with sines and 4 s with
shifts on 28 cores. The last commit of that design is `4a4ff4d`.

## A cut is a number

A cut lies just before a call, and is the number of calls made. The graph follows from the task and that number, so the host may
stop for any reason, and a checker needs no clock. Bytes that are no number mean "no cut". The size of the frontier and 20 billion
fuel end a step for host and checker alike, so a liar's cut cannot make a check large or endless.

A cut from inside a long task is the cut before that task. A checker therefore stops before it, where it used to run 6 ms of the
task and drop them. The begun task goes on, and waits for its own order only if it spawns others.

The worker used to go on down its frontier unasked, and to hold reports back. That hid ready tasks from thieves, and was wrong
whenever a check came first. Steps of 200 ms make the round trip negligible, so it was deleted. A tree of 50 ms leaves on one busy
peer now takes 0.7 steps a leaf, where it took 2.5.

## When

| Step | Ends |
|---|---|
| lazy | after 200 ms, just after a subtree of 100 ms; before any task at 400 ms; inside a task at 800 ms |
| eager | once a join with tasks to spare has been open for 2 ms: just after a subtree of 1 ms, inside a task of 1 ms, or else 2 ms later |

These rules came from working through the cases, and `PaceTest` holds each. They were not tuned by measurement.

- **An eager cut needs a good point too.** A cut at an arbitrary call in a tree of tiny tasks leaves some 25 ever smaller siblings,
  each a step with another for its continuation.
- **Open for 2 ms is not enough.** A round of a thousand 3 us tasks is open for that long, and has nothing worth moving. So the
  inputs so far must have taken 0.5 ms each, and those left must promise 2 ms. A join must also have burnt some fuel, since a thread
  that lost its core, or loaded a class, makes every open join look old.
- **A continuation is not cut off at 400 ms.** After the last leaf it is nearly always trivial, and would be a step of its own.
- **A large graph of slots is always eager,** but by the time of a call, since its first input leads through the whole graph.
  Reporting every such graph at once would turn 10,000 slots of a microsecond into 10,000 steps.

The clock is read after each 50,000 fuel between tasks and each 250,000 within one. `Fib 35` under `quarry run` took 3.1 and 3.3 s,
against 2.9 and 3.4 s before. The span is the longest chain in fuel, scaled to the step's CPU time.

## The round trip

It had five wake-ups and has three. The peer's thread writes to the pipe itself when the worker's count of bytes read shows that
this cannot block, and the worker's thread that reads an order runs it. `WorkersBenchmark` gave a median of 31 us once warm, and
124 us with the worker at its usual lowest priority, both at a load of 25 to 40 on 32 cores. The first 200 trips took 0.4 to 0.9 ms.
