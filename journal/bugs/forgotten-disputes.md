# A restart forgot a dispute, and a false value won

**How it showed.** Two faulty machines certified a false value and left. A third differed from its checker. The power failed before a panel sat, and the job ended with the false value.

**Found by** a model reviewing the quarantine, and then shown in the simulator.

**Cause.** Keepers held disputes only in memory, and told no heir of them. A party that had restarted also answered that the dispute was dropped.

**Fix.** Keepers store each dispute's signed votes and its item. One that is new or has restarted asks the others. A party that has forgotten says nothing, so the keepers run the item themselves. An item of over 32 KiB stays on the parties' disks, and they hand it to keepers who ask.

**Still open.** A dispute lapses if its parties have both forgotten it, and most keepers give no cores, or if both are gone and its item is over 32 KiB. Keepers of 0.4.0 store none.

**Test.** `OutbreakTest.aDisputeOutlivesABlackoutOrEveryKeeper` and `HiddenOutbreakTest.aDisputeOnALargeItemOutlivesABlackout`.

**Cost.** A write for each dispute, and 14 small messages for each seat that is taken over or resumed. If most of them go unanswered, the end waits a second.
