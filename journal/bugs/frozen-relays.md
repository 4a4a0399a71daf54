# Frozen relays held jobs up for half a minute

**How it showed.** On three firewalled campuses, two of the three open machines froze. They left the member lists in 7 s, but jobs stood still for about 25 s.

**Found by** an independent tester (a model), on real processes. Its readers also waited for the frozen peers, so we measured again without that.

**Cause.** A frozen peer's machine still accepts connections. Its link broke after 8 s, and the next dial took the handshake's 15 s to fail, where a machine that is off takes 3 s. Until then it was still announced as a relay, senders preferred it to a spare, and nobody searched for another.

**Fix.** If a peer's link went silent and the next dial is unanswered for 3 s, other ways are used. The dial goes on, and its success clears the doubt. A shorter limit for all handshakes could keep a peer on a crowded link from ever getting a relay.

**Test.** `FrozenRelaysTest`. On 15 real peers, in six freezes each, the last result was read after 6 to 28 s before (26 s or more in five), and after 11 to 16 s now.

**Cost.** A live relay that is silent for 11 s is replaced. Jobs whose only relays freeze or lose power still wait about 15 s.
