# False parts were shown as certified during a dispute

**How it showed.** Two faulty machines certified a false part. After a third had differed from its checker, and even after its conviction, a reader still got that part.

**Found by** a model checking the promises, and then shown in the simulator.

**Cause.** Only a job's outcome passed through the keepers' quarantine. Gateways read parts straight from the homes.

**Fix.** `PartScreen` asks the keepers for disputes before each answer, and calls the roll of each part's voters if the job has a specimen.

**No fix** exists for a part that is read before any vote differs: nothing tells it from a true one. A gateway that lies, or runs 0.4.0, can also still show it.

**Test.** `OutbreakTest.noFalsePartIsShownOnceVotesHaveDiffered` and `partsAreShownAgainOnceTheirVotersHavePassed`.

**Cost.** Each ledger that is read takes one more round trip, or half a second if a peer is silent. A dispute that nobody settles hides all parts until the job is done.
After a conviction, so do f + 1 voters who cannot be called, for the parts that rest on them.
