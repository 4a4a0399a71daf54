# The Python client waited 180 s for a frozen peer

**How it showed.** With its peer stopped by a signal, `Client(patience=1).submit(...)` raised `NoAnswer` after three minutes.

**Found by** an independent tester (a model).

**Cause.** One socket timeout had to cover the longest compilation, so a frozen peer looked like one at work.

**Fix.** After each 3 s in which no byte moves, the client asks the peer for a sign of life on a second connection. Without one, it gives up when its patience ends.
It has no other peer to go to, since only its own holds the member's keys. The Java client already goes on to the next peer after 2 s, which was checked with two frozen contacts.

**Test.** `test_x_a_frozen_peer_gives_no_answer_and_the_key_settles_it`, and one for a peer that is only slow.

**Cost.** One small request for each 3 s of a long one.
