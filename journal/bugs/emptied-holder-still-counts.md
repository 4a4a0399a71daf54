# An emptied holder still counted as a copy

**How it showed.** On 70 peers, holders came straight back with empty disks, and a result's copies went 8, 6, 4, 2, 0. It was on the list of 0.2.0's known bugs.

**Cause.** A confirmation lasted 12 to 36 hours. Only on grids of up to 64 did a restarted peer greet the others.

**Fix.** A confirmation lasts only as long as its peer's incarnation in the member list. A disk's name would not have done: it stays the same in a backup, and nobody hears it unasked.

**Test.** `ResultCopiesTest.aHolderThatComesStraightBackWithAnEmptyDiskIsFilledOnAGridOfOver64` and `CrowdedStormTest`.

**Cost.** Each restart has the holders compare their records with that peer again.
