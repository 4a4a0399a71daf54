# An emptied peer refused results that it had held

**How it showed.** Eight peers each held 88 MB of results and a failed job's 112 MB of inputs. After pairs of them lost their databases, 114 of 400 results stayed short of copies, though each peer had 100 MB free.

**Found by** a model tester, on real processes.

**Cause.** What fitted depended on the order of arrival. Files could fill the whole of `disk_mb` beside the results, but a copy of a result got only a part of what the files left, both in its researcher's share and in the cache.

**Fix.** A copy's share is measured against the whole room. The cache takes it if all values fit their room without the files, and everything fits the limit. Those are the tests that it would have met had it come first. Files are not evicted for it: a peer that really is full refuses, and the next closest takes the copy.

**Test.** `RoomOnceTest.anEmptiedPeerTakesBackItsResultsAlsoAfterAFailedJobsInputs`, which lets the inputs come first.
