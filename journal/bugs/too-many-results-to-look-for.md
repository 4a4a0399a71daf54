# A gateway looked for only 62 of a job's input results (partly open)

**How it showed.** It did not show, since on a small grid every peer is asked anyway.

**Found by** a model reading the upload's code.

**Cause.** A large result stays on the grid, and the gateway asks only the peers near 64 jobs for it. Small results, which the client sends itself, took those places too.

**Fix.** Only results with parts on the grid take a place. The client fetches those after the 62nd, up to 32 MiB, and sends them like files. Raising the gateway's limit would let one request reach the whole grid.

**Test.** `JobInputsTest.resultsThatAGatewayWouldNotLookForComeFromTheClient`.

**Cost.** That download. Past 32 MiB, a large grid may still fail to save the job.
