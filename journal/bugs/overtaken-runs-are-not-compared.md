# A run that a backup overtook was never compared

**How it showed.** A faulty machine's check was late, and a backup won. The check was withdrawn, although it would have been the only sign of a bug that had won elsewhere in the job.
`OutbreakTest` hid that by dropping the withdrawal.

**Found by** a model tracing a wrong value in the simulator.

**Cause.** A holder treated every release alike, and withdrew all checks below it.

**Fix.** A release now says if another run won that is not known to agree. A holder that has finished then sees its checks through, as does one that finds another outcome certified.

**The end did not wait for that check.** Now the holder sends the keepers its vote and the item, as in a dispute with one party. They hold the end, and [run the item themselves](../quarantine.md#runs-that-nobody-compared) if no check comes.
At first it told them only when it was released. That gave wrong values on some seeds, since a holder whose lender is gone hears nothing until after the end. So it also tells them when a checker goes silent.

**Still open.** Finished steps below an unfinished task are dropped with it, unless their checks were late. The grid has then seen no difference.

**Test.** `OutbreakTest.aRunThatABackupOvertookIsCompared`. Its other tests no longer drop withdrawals. `HiddenOutbreakTest.andUntilAnOvertakenRunIsCompared`.

**Cost.** One more check for such a run, which may outlast its job by eight times the run's length and 15 s. There is none if the lender saw the same hint.
Each such run costs two messages to 16 likely keepers. Any member can make one up, and hold a job for eight steps or its age, whichever is less, and 4 s.
