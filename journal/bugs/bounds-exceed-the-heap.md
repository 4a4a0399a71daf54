# A peer's bounds added up to more than its heap

**How it showed.** The bounds on graphs, checks, facts, ledgers and records came to over 1.5 GiB, in a heap of 1 GiB. Some memory had no bound: graphs with under 2 MiB of results each,
graphs that came from a ledger, the results of a check's steps, and the copies of orders and reports on a worker's pipe. One researcher could take all the room for lists and results.

**Found by** a model testing the core, and the model that bounded the lists, both by reading. No job that we tried killed a peer before the fix. After it, six large jobs on two real peers left at most 603 MB alive.

**Fix.** `kernel/Heap` measures the real heap, and graphs, large frames and checks ask it first. Each may fill it further than those that only it can free: graphs to 60% or 64%, large messages to 75% and checks to 80%.
A researcher leaves a quarter as much free as they hold, and one who holds under 4 MiB may go on to 84%. The memory that had no bound asks too, or is no longer copied.

**A fault of the first fix.** A checker that refused a batch for room still sent its verdict, and put the honest host in debt (`FullHeapsTest`).

**Rejected.** Fixed parts that add up to the heap would have left graphs too little for jobs that run today. A larger heap is the volunteer's memory. One shared count would still rest on estimates, and miss whatever nobody had thought of.

**Test.** `SchedulerTest.valuesCountBesideAllElseInTheHeapAndLeaveOtherResearchersRoom`, `ManyWaitersTest.evenASmallGraphWaitsWhileTheHeapIsFull`, `FrameDecoderTest.soIsOneThatTheHeapHasNoRoomFor`, `JvmHeapTest`.

**Cost.** A refusal first takes a full collection, for at most a tenth of the time once the heap is really full. Such a peer drops large frames, which are sent again. One researcher's lists and results may take about 470 MiB, not 640.

**Left.** What one event makes and drops, such as a holder's derivation, only has the top sixth of the heap. Frames of one packet and the HTTP API do not ask.
