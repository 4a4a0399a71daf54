# A gateway looked for only 62 of a job's input results

**How it showed.** It did not show, since on a small grid every peer is asked anyway.

**Found by** a model reading the upload's code.

**Cause.** A large result stays on the grid, and the gateway asks only the peers near 64 jobs for it. Small results, which the client sends itself, took those places too.

**Fix.** Only results with parts on the grid take a place. The client fetches those after the 62nd, up to 32 MiB, and sends them like files. Raising the gateway's limit would let one request reach the whole grid.
For the rest, the client names the next 62 jobs whenever the gateway lacks a chunk of theirs.

**Test.** `JobInputsTest.resultsThatAGatewayWouldNotLookForComeFromTheClient` and `HardUploadsTest.resultsAreFoundWhereverTheyLie`.

**Cost.** Those downloads, and half a second for each 62 jobs.

**Later.** The fetching was only for gateways of 0.4.0. It also made the tree of inputs depend on the order in which results were added, so a resume through another client could be refused. It is gone, and `JobInputsTest.manyLargeResultsGiveOneTreeInAnyOrder` has taken its test's place.
