# A client waited on the same few silent gateways

**How it showed.** On two campuses whose firewalls let one machine in five be dialled, the two first contacts lost power. `submit` then exited with 69 every time, though two other peers were open. With no fault, `result --timeout 20s` exited with 69 in place of 3, and `result --wait` came up to 41 s late.

**Found by** an independent tester (a model), on real processes in network namespaces.

**Cause.** A client remembers peers that other peers can dial. It tried them one at a time, always in the same order, and its time allows for about five. A follower's polls went through all of them, and it forgot which had been silent. A submission looked for witnesses among only the next eight.

**Fix.** After one silence the client sends an empty request to all its other gateways at once (`RollCall`), and passes over those that have not answered in 0.8 s. It asks those again every 10 s, or every 2 s while requests fail, so that it is never left with a liar alone. A poll waits 2 s for a dial, not 5. Silent witnesses do not count towards the eight, and each witness now has the full 2 s before silence counts as assent.

**Test.** `SilentGatewaysTest`. Six of its cases for this bug fail on the old client.

**Cost.** One silent gateway makes a client dial up to 64 others. A follower keeps dialling those that are hidden from it. When witnesses disagree and one is silent, the next proposer is asked after 2 s, where it could be 0.4 s.
