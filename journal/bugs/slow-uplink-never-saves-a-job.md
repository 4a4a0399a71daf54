# A job with a large input was never saved over a slow uplink

**How it showed.** Over 1 Mbit/s, a submission with 6 MB of input and five retries all ended with "a peer did not answer in time", after 23 MB were sent.

**Found by** an independent tester (a model), on real processes with shaped links.

**Cause.** One request carried 4 MiB and was allowed its size at 256 KB/s. It was late while it still flowed, so the next gateway was sent the same bytes
over the same link. No request ever arrived whole, and a retry began from nothing.

**Fix.** A request carries what the link moves in about 1.5 s, from 16 KiB to 4 MiB, so a gateway answers often. A gateway puts pieces of a chunk
together, and keeps them between connections. A retry first asks all gateways what they have, because each command knows them in another order.
A client that starts slowly changes its gateway once, since the slow link may be the gateway's. The tester's case is now saved at the first try, with 6.7 MB sent.

**Test.** `SlowLinksTest`.

**Cost.** Up to three more round trips for a job of over 64 KiB, and up to 16 MiB of a gateway's memory. The retry of such a job dials every known
gateway, and waits up to 1.5 s of its limit for them. Two lying gateways in a row can slow a large upload to about 8 KB/s. A job of up to a
megabyte keeps its 10 seconds, so below about 1 Mbit/s it can need a few retries.

**What failed.** Allowing each request a multiple of its time at the last measured speed: a chunk's short tail passes at once, and the next request was late.
Changing the gateway blindly: a second tester got "no answer" when the next ones were silent. The client now changes only to one that has answered (`butNotForOnesThatAreSilent`).
