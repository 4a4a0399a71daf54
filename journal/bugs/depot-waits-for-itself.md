# A depot waits for its own read

**Found** by a tester, by reading, and then on 140 real peers.

**How it showed.** A depot that asked itself for a range got no bytes, and turned to the next depot after 3.75 s. Those who asked it for that range waited as long. All of them then asked it last for a minute.
No value was wrong.

A job of 48 short reads took 4.7 to 6.6 s in four runs when its twelve hosts were the steady peers, of which eight are its depots. On twelve other hosts it took 1.4 to 2.8 s.

**Cause.** A depot is also a host, and may stand in several rows. So it may ask itself. A request for a range follows any open one that will bring the same bytes, and so the depot's fetch followed the request that was waiting for it.

**Fix.** A request follows only one that asks the same row, an earlier row or the keepers. Depots ask only earlier rows, so no circle can form. That job then took 2.3 and 1.4 s on the steady peers.

**Test.** `DepotsTest.aDepotDoesNotWaitForItsOwnRead`.
