# An outcome that was known to be false became a job's end

**How it showed.** A stranded job had an outcome that was not final, and one of its three keepers was switched off. The outcome's voters were then convicted, and the other two withdrew it.
Five keepers came back, and then the sleeper. The job ended with the false value in 5 of 5 seeds, although every keeper knew of the conviction. An outbreak would do the same.

**Found by.** Reading where a keeper asks whether an outcome is discredited, and then the simulator. Release 0.3.0 kept no outcome on disk.

**Cause.** A keeper asked only about the outcome that it stored itself. One that came from another keeper, or from its own disk at a start, went before the committee unasked.
It was not stored, because it was discredited, and so it was never withdrawn either.

**Fix.** The anteroom, through which every outcome passes, lets no keeper vote for one that it knows to be discredited. The keeper can still follow a quorum that has locked it, as with a value that it cannot fetch.
Refusing the message would have stopped such a committee for good. A keeper whose own root came to a discredited outcome lends the root again, since otherwise nobody would.

**Test.** `NotFinalTest`: `aKeeperThatSleptThroughTheConvictionCannotMakeThatOutcomeTheEnd` and `anOutcomeThatIsDiscreditedOnItsWayToTheKeepersIsMadeAgain`. Both gave the false value before.

**A whole quorum that slept** could still decide before the proof reached it. So a keeper that first meets an outcome of over 30 s of age waits 8 s for bulletins before it votes (`aQuorumThatSleptThroughTheConvictionWaitsForTheNews`).
Waiting until its bulletins equal a neighbour's was rejected: a neighbour can lie about that, and clocks that disagree on an expiry keep two boards apart.

**[What cannot be mended](../limits-of-checks.md).** A quorum that is cut off from everyone who knows of the conviction decides. The result then names the convicted members, as any does that is found out after its end.

**What failed.** The fix at first covered the failure `unrepeatable` too. A job with two answers has an outbreak and convictions, so keepers refused that failure, and some such jobs ended with a value.
`UnrepeatableTest` caught it in five of six rows. That failure is now exempt, as it rests on no earlier work.
