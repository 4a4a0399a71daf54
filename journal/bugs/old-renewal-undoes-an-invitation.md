# An old certificate took back the right that a new invitation gave

**How it showed.** A volunteer was invited again as a researcher, for 120 days. 20 s after its start, the peer took the volunteer's 400-day certificate from the grid.

**Found by** a model testing the operator's tools, on real processes.

**Cause.** Of two certificates, the one that lasted longer won.

**Fix.** One that replaces a longer one carries a rank just above it. Machines and the operator's folder go by rank. Signing the old date instead would have given the right for longer than was asked.

**Test.** `UpdateTest.anEarlierCertificateDoesNotUndoAShorterInvitation`.

**Cost.** Ten bytes in such a certificate. Peers of 0.4.0 go by the date.
