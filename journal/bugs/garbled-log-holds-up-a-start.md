# A garbled log held up a start for 30 s

**How it showed.** In the scenario `damage`, a peer refused connections for about 2 s, half a minute after its start.

**Found by** the check of promises.

**Cause.** A start waited 30 s for any gap in the log to pass, as if it were zeros. The check waits 30 s for a start, and then counts the peer as up. So the peer was not opening its database anew, as was first thought.

**Fix.** A gap gets 30 s only if the same read of the log met a page of zeros, and otherwise 2 s.

A peer that did open its database anew also closed its HTTP port, and came back with another token. The port and the token now outlast that, and requests get 504 meanwhile.
"Busy" would be false, since it says that no earlier try with that key has saved the job.

**What stays.** Lasting zeros still hold up a start for 30 s, and the port opens only after that.

**Tests.** `SqliteDiskTest.aGarbledLogIsNotWaitedForAsZerosAre` and `TroubleTest.httpIsAnsweredWhileThePeerOpensItsDatabaseAgain`.
