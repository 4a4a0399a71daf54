# A second `leave` could erase the last copies of a result

**How it showed.** Eight members held a result and all ran `quarry leave`. Those that waited got Ctrl-C and ran it again. In two runs of three, all eight erased their folders with status 0.

**Found by** an independent tester (a model), on real processes.

**Cause.** Ctrl-C ends only the command, so the peer ran two hand-overs. When the first gave up, the peer declared that it stays, while the second went on. Two such peers each counted the other's copy. Waking from sleep amid a hand-over did the same.

**Fix.** A peer runs one hand-over at a time, and a second request waits for it. Nothing makes it stay while that runs or once it has succeeded. Nor does a refusal undo a shutdown or a sleep.

**Test.** `BequestTest.theLastHoldersDoNotVouchForEachOther`, with a second request and with a waking.

**Cost.** None.
