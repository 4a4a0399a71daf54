# An expired peer never got its renewal

**How it showed.** A laptop slept over its date, and the contacts of its invitation had gone. All other peers refused it.

**Found by** a model testing the operator's tools.

**Cause.** It asked only the peers that a client remembers, and a volunteer has no such file.

**Fix.** It also asks 16 of the peers that it knows.

**Test.** `OperatorCommandsTest.anExpiredPeerIsRenewedThoughItsFirstContactsAreGone`.

**Cost.** None.
