# A job could not be resumed through another client

**How it showed.** The command saved a job with two input folders. Python's resume with the same folders was told that it "needs the same inputs".

**Found by** a model testing the clients, on real processes.

**Cause.** The tree of inputs depended on the order in which they were added, and each client has its own.

**Fix.** `InputPacker` lays them out by name.

**Test.** `InputOrderTest`.

**Cost.** None.

**Still open.** With over 62 large results as inputs, their order still decides which ones the client fetches.
