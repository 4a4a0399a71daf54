# A holder sat on the task left of a needless tree

**How it showed.** In the simulator, one of four peers took loans and finished none. The job's left task fails, and two trees to its right have days of work. In four of eight layouts the job had no end after 400 s.

**Found by** a model, while it [measured whether backups need to press](../ablations.md).

**Cause.** Four things in a row.

1. A lender with other work under the same root offers a backup only to an idle core, and the trees left none.
2. The backstop waits for two minutes with no certificate, and the trees kept making them.
3. A task that is taken back first has its ledger read, which waits while 64 tasks are ready. The trees' tasks always were.
4. Several loans took the lead in one tick, always in the same order, so the first lost it at once each time.

**Fix.**

- The backstop also watches the task that a sequential run would be at. If that stays lent for as long while the root has other work here, the lender takes back all that its holder has of the root.
- That task's ledger is read after 5 s, however many others are ready.
- Only the loan that has waited longest takes the lead.

**Still slow.** Those four jobs now end after 252, 294, 621 and 776 s.
Nothing proves that the holder lies, so it borrows parts of the task again, and each costs another two to four minutes. A hand-over of the root starts that wait again.
A shorter wait would also take back honest steps of 30 s.

**Tests.** `FirstTaskTest` has the first two fixes. The third has no test of its own.
