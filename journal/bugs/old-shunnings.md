# What 0.2.0 got wrong would have outlived it

**How it showed.** Its workers could be made to disagree, so honest members were shunned, and some of its facts are false.

**Found by** a review of release 0.2.0.

**Cause.** A proof of a lie did not say under which runtime it was made.

**Fix.** A vote's basis names the runtime, and a proof without that has lapsed. Unfinished jobs of runtime 25002 end as "runtime retired", and `--resume` takes no job of another runtime. `replay` and `result` no longer give false advice about such jobs.

**Test.** `CountTest.aProofFromAReleaseWhoseHonestPeersCouldDisagreeShunsNobody`, and `UpgradeTest` on folders and exports that each release wrote.

**Cost.** True liars of 0.2.0 must be caught again.
