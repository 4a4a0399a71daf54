# A host did not find the few unlisted peers that gave cores

**Symptom.** `UnlistedPeersTest` runs 232 real peers, of which six unlisted ones give cores. In one run its tiny job had not ended after three minutes. Another run passed.

**Cause.** A peer draws unlisted members from 8 segments of about 200, and renewed one every 45 s. Most samples so held none of the five possible checkers, and the host asked the same
unwilling peers round after round. The failed run left no trace, so this comes from reading and from the same grid in the simulator.

**Fix.** When a draw of checkers from the whole grid finds nobody, `Samples.search` replaces all eight segments with random ones. It does so one at a time, because other draws find nobody
while fewer than six are known. Its pauses grow with its age, from 1 to 45 s, which bounds what a stranded check costs the registrars.

| Simulated seconds, seeds 1 to 6 | | | | | | |
|---|---|---|---|---|---|---|
| Before | 170 | 2 | 13 | 165 | 18 | 146 |
| After | 51 | 2 | 13 | 56 | 18 | 36 |

Random segments still took up to a minute, and a peer whose estimate of the unlisted was 0 sampled none. `Sweep` now also asks the registrars in turn. Five pairs among 240 peers met after 5 to 23 s (`KnownWaitsTest.itDoesSoInHalfAMinute`).

That time went on refusals, one round trip after another. After eight, a host now asks as many at once as have refused, up to 48, and takes a bid that comes late. Panels are drawn as before.
Thirty pairs met after 2.5 to 4.5 s (`KnownWaitsTest.aCheckSoonFindsTheOnlyOtherPeerWithCores`). The cost is that a liar who bids quickly is up to twice as likely to get such a check.

`FewVolunteersTest` allows 30 s. Its first limit of 180 s passed without the fix: we had expected such a job to wait for much longer, and did not trace what ended it.

**Left.** The search begins only when the crew has widened to the whole grid. Nobody knows which peers give cores, so each is asked.
