# A moved local grid came up empty

**How it showed.** `grid up` on a renamed folder reported success, made empty peers at the old path, and found no job. `grid down` on a copy killed the original's peers.

**Cause.** `peers.json` holds absolute paths, and they were used to start peers.

**Fix.** A peer's folder is always `peer-N` under `--dir`. The recorded path serves only to recognise its process, and not if it belongs to another folder that still exists. An independent tester (a model) then found that a copy and its original merged when both were up, so `grid up` now refuses while a peer of the same grid answers at one of its addresses.

**Test.** `FoldersTest.aMovedGridKeepsItsJobs`.

**Cost.** None.
