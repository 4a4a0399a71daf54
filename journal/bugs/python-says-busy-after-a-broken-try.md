# Python said "busy" of a job that ran

**How it showed.** A peer saved a job, was killed before it answered, and came back with an empty folder. The client repeated its request, got "busy", and raised `Busy`, which promises that nothing was saved.

**Found by** the default line of `audit.promises`, as `refused_but_ran`.

**Cause.** The client relied on the peer to remember the key, but only the client knew of the first try.

**Fix.** After a try that may have reached the peer, "busy" becomes `NoAnswer`, with the key.

**Test.** `test_repeats.py`.

**What stays.** If the emptied peer is not busy, the repeat saves a second job, as the HTTP API's page says.
