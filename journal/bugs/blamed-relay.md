# An honest relay was named for another member's bad frame

**How it showed.** The log named the relay as the sender of an envelope that it had only passed on, and the manual says to revoke whoever is named.

**Found by** a review of release 0.2.0.

**Cause.** Whatever was wrong with a frame was put down to its link.

**Fix.** A bad relayed message is put down to its signer. An envelope with no sound signature is counted and names nobody.

**Test.** `BlameTest.anHonestRelayIsNotNamedForAnEnvelopeThatItOnlyPassedOn`, `HeavyFramesTest.throughARelayItIsNotParsedAndItsSignerIsNamed`.

**Cost.** A relay that spoils envelopes is not named either.
