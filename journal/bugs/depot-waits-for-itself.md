# A depot waits for its own read

**Found** by a tester, by reading, and then in the simulator.

**How it showed.** A depot that asked itself for a range got no bytes, and turned to the next depot after 3.75 s. Those who asked it for that range waited as long. All of them then asked it last for a minute.
No value was wrong.

**Cause.** A depot is also a host, and may stand in several rows. So it may ask itself. A request for a range follows any open one that will bring the same bytes, and so the depot's fetch followed the request that was waiting for it.

**Fix.** A request follows only one that asks the same row, an earlier row or the keepers. Depots ask only earlier rows, so no circle can form.

**Test.** `DepotsTest.aDepotDoesNotWaitForItsOwnRead`.
