# A client waited on the same few silent gateways

**How it showed.** On two campuses whose firewalls let one machine in five be dialled, the two first contacts lost power. `submit` then exited with 69 every time, though two other peers were open. With no fault, `result --timeout 20s` exited with 69 in place of 3, and `result --wait` came up to 41 s late.

**Found by** an independent tester (a model), on real processes in network namespaces.

**Cause.** A client remembers peers that other peers can dial. It tried them one at a time, always in the same order, and its time allows for about five. A follower's polls went through all of them, and it forgot which had been silent. A submission looked for witnesses among only the next eight.

**Fix.** After one silence the client sends an empty request to its other gateways (`RollCall`), dialling them in waves of 4, 8, 16 and so on until two answer. It passes over those that have not answered in 0.8 s. It asks those again every 10 s, or every 2 s while requests fail, so that it is never left with a liar alone. A poll waits 2 s for a dial, not 5. Silent witnesses do not count towards the eight, and each witness now has the full 2 s before silence counts as assent.

**Test.** `SilentGatewaysTest`. Six of its cases for this bug fail on the old client.

**Cost.** One silent gateway makes a client dial four others, and up to 64 if most are hidden. The last of 50 is dialled 1.8 s after the first. A follower keeps dialling those that are hidden from it. When witnesses disagree and one is silent, the next proposer is asked after 2 s, where it could be 0.4 s.

**What failed.** The first fix dialled all gateways at once. A tester (a model) found two new bugs in that, on real processes.

- On a link of 200 kbit/s, 46 handshakes took 6 s, and `submit` and `status` exited with 69. Hence the waves. Test: `SilentGatewaysTest.twoLostContactsMakeAClientDialOnlyAFewOthers`.
- After a change of network every gateway had a dead connection that looked open, so the client heard nobody for 70 s. Now a connection that brings nothing for 5 s after the empty request is closed, and dialled again when needed. Test: `GatewayLinkTest`. A connection with an unanswered request of over 16 KiB keeps the 70 s, since on a slow link the question waits behind those bytes.
