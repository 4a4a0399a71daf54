# A frozen gateway made a waiting client leak threads

**How it showed.** With one of three peers frozen, a `GridClient` with 50 waiting calls gained about 300 threads a minute, without end.

**Found by** an independent tester (a model), on real processes.

**Cause.** Each request had a thread, and each in turn dialled the frozen peer for 8 s. Requests came faster than that.

**Fix.** A link has one thread that dials and writes (`GatewayLink`). All requests that wait for a dial share its outcome, and none holds a thread while it waits for its reply.

**Test.** `ConnectionsTest`: 200 requests took 200 threads before.

**Cost.** A request that joins a dial just before it fails, fails with it, and its errand tries again.
