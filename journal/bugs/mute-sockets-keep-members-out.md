# Mute connections kept members out

**How it showed.** With 1,000 mute connections a second to each of three peers, `revoke` failed four times of four.

**Found by** a model testing the operator's tools, on real processes.

**Cause.** The 256 places for handshakes had no share by address, and the newest socket was closed unless the oldest had waited 3 s.

**Fix.** The oldest socket that has sent nothing gives up its place, or one of the address that has the most.
That left a socket 256 ms to speak, and a new JVM takes longer over its first TLS message, so one command of five still failed. A client now dials up to four times if the TLS handshake breaks.

**Test.** `AdmissionTest.stalledHandshakesKeepNoMemberOut` and `aClientDialsAgainIfItsSocketIsTakenForAMuteOne`.

**Cost.** None. A flooder who sends a byte still keeps out those who share its address.
