# A stranded job's value was lost with its last keepers

**How it showed.** Six of eight keepers went, and the value came as not final. When the other two went, it was gone, though sixteen peers were left.

**Found by** a model reading the code, and shown in the simulator.

**Cause.** No heir can be seated without a quorum, and other holders of the record took no copy of the outcome.

**Fix.** A holder of the record that sees no quorum alive asks for the outcome in its inventories, and keeps it with its value. Such holders also copy it from each other.

**Test.** `KnownLossesTest.anOutcomeThatIsNotFinalOutlivesTwoLaterLosses`.

**Cost.** The room for those copies. They come within about 90 s.
