# A result could not be read although good copies existed

**How it showed.** HTTP and Python failed to read a large result if their own peer had little room, or if its copy had rotted. It was on the list of 0.2.0's known bugs.

**Cause.** A gateway stored the whole value before it served a part. A file that had been checked once was trusted for good.

**Fix.** A gateway passes parts on in memory, checked against their hashes. A check of a file vouches for seconds only, and a damaged file is dropped and fetched again.

**Test.** `RoomTest.aValueIsReadThroughAPeerWithNoRoomAlthoughAHolderLies` and `PayloadFilesTest.aFileThatRotsWhileThePeerRunsIsDroppedToo`.

**Cost.** A worker hashes a payload each time it reads it, and a gateway no longer caches results.
