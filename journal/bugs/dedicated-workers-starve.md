# A dedicated peer's workers starved on busy cores

**How it showed.** Short jobs took minutes on a machine whose cores were all busy. From the list of 0.4.0's known bugs.

**Cause.** Every worker ran at nice 19. On one core with one busy loop, the kernel's `schedstat` showed 0.4 s of running for the worker in 20 s, and 19 s for the loop. A volunteer's peer pauses then, but a dedicated one keeps its loans.

**Fix.** A dedicated peer's workers run at nice 3, which still lets the peer's own thread go first. The worker then ran for 6.6 s of the 20.

**Test.** `PriorityTest`.

**Cost.** Other programs on a dedicated machine get less. A volunteer who sets `when_busy=yes` keeps the lowest priority.
