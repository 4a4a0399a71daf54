# A replaced release key became valid again

**How it showed.** A peer slept through the replacement, and was the first that a restored folder asked. After `shares`, the old key published a program, and all peers ran it.

**Found by** a model testing the operator's tools, on real processes.

**Cause.** The folder caught up with one charter at a time, and signed a new serial for each. The lagging charter's key so came to tie with the newest. A few commands at a lagging peer alone would also have outrun the grid.

**Fix.** All charters are merged at once. A charter says when its release key was named, and peers follow the latest such key, whatever the serial. See [one path](../one-path-for-the-operator.md).

**Test.** `CommandOrdersTest.aReplacedReleaseKeyStaysOutWhenAnOldCopyOutrunsTheGridAtALaggingPeer` and `inRandomOrders`.

**Cost.** Peers of 0.4.0 still go by the serial. So do all peers for keys that 0.4.0 named, until `release key` runs once more.
