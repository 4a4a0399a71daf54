# A job waited for ever if a task killed every worker

**How it showed.** A task that needed 3 GB, or overflowed the stack inside the JDK, was tried again every ten minutes without end. From the list of 0.4.0's known bugs.

**Cause.** Machines differ in heap and stack, so such a death was never an outcome.

**Fix.** After six minutes of trouble, a death is followed by a last try, which a special cut names. The task then runs without its subtree. A full stack counts on any machine, and a full heap or a crash only on one with 2 GiB or the declared memory, whichever is more.
If it dies again, the step's outcome is a failure, which f checkers must find too. So liars and small machines cannot make one, and a task that the job does not need fails nothing.
A checker that survives gives no vote, since a differing one would convict the host. No attempt catches the failure, an `any` puts it before others, and a resumed job does not inherit it.

**Rejected.** A tally at the keepers, as for tasks that do not repeat. Nothing would show that the job needs the task, so a liar could lend a made-up one.

**Test.** `LastTriesTest`. On three real peers, the task of 3 GB failed its job after 400 s, and the overflow after 663 s.

**Later: each new host began the six minutes again.** Only the peers on which a task had died knew how old its trouble was. In a wide job whose hosts changed often, the failure came only when the task met one of those.
The ledger now says when the trouble began, also while the task waits for a core. A liar gains nothing by that, since a lender could always overstate a task's age, and the checkers must still die.
With 500 such tasks on 8 simulated peers, over seeds 1 to 12, the job failed after 370 to 972 s in 0.5.0, and 370 to 971 s just before this change. It took 365 to 777 s with only the tasks that were set aside in the ledger, and now takes 372 to 408 s.

**Cost.** A job that declares too little can fail, though a few larger machines might in time have run it.

**Left.** A job of 0.4.0's runtimes still waits, as does one in a grid where no f + 1 members have that much memory, or whose worker the system kills.
Small machines cannot end that wait. They see the same death for a task of 1.5 GiB, which has a value, as for one that fits nowhere. If their deaths counted, one liar and one small checker could fail a right job for good.
The job says why it waits, and ends once larger machines come (`smallMachinesAndOneMemberCannotFailIt`).
