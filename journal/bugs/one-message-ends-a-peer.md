# One message ended a peer

**How it showed.** Any member could send 48 MiB of empty parts, within every limit, and the peer ran out of heap. 32 MiB stalled it for 6 s. Relays passed it on.

**Found by** a review of release 0.2.0.

**Cause.** Parsing bounded a message's length and depth. Two bytes can stand for an object of two hundred.

**Fix.** Every message from outside is weighed by its schema before any object is made (`Weight`), and is refused past 128 MiB of objects. The weight counts against the member's rate, on a link and through a relay, so lighter messages cannot be sent in a flood either.

**Test.** `HeavyFramesTest`.

**Cost.** Each message is walked once more. A bound on the ratio of weight to length was rejected: an honest formula's vertices are as dense as an attacker's.
