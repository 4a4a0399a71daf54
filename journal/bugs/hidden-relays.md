# A hidden peer kept relays that nobody could dial

**How it showed.** When a firewall began to drop connections to its relays, a peer kept its open links to them, and stayed out of everyone else's reach.

**Found by** a review of release 0.2.0.

**Cause.** A relay was judged only by its link.

**Fix.** A relay counts only while it announces an address that has not failed, and is dialled afresh every ten minutes. One that fails is replaced as soon as another has answered.

**Test.** `HiddenRelaysTest`.

**Cost.** Two more handshakes in ten minutes.
