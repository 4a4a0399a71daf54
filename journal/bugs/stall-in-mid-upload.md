# A stall of 9 to 12 s in mid-upload ended a submission

**How it showed.** `submit` with 4 or 30 MB of input said "may or may not be saved" if the client's link stood still for 9 s. An earlier build of 0.3.0 had waited that out.

**Found by** an independent tester (a model), on real processes behind a proxy that held the bytes.

**Cause.** One figure, a request's time at 256 KB/s, set both how long a gateway is waited for and how far the time limit moves. [Shorter requests](upload-to-a-frozen-gateway.md) were meant to cut the first, and cut the second too.

**Fix.** Silence after data was sent has an allowance of its own (`Stalls`), which lasts until any gateway answers. The client tries the next gateways as soon as before. A link that breaks, as when a gateway is killed, gets no allowance.

**Test.** `StalledUploadTest`.

**Cost.** If the link stays still, "no answer" comes up to 12 s later, about 20 s after the stall began. A stall of over 6 s may send the upload to another gateway, from its start. Only two uploads' worth goes uncounted, so a long upload that starts a third time can still need `submit --retry`.

**Later.** [The promise check](../promise-check-0.4.md) saw such an answer 20.5 s after a cut, and 22.2 s into a submission that was allowed 21. The allowance came on top of a limit that each placed segment had just renewed.
Now 15 s without an answer from any gateway end the submission. Ten would be nearer the promise, but would give up the stalls of 14 s that the tests wait out. So a cut late in a slow upload can still pass the check's limit, which counts from the start.
