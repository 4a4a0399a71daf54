# A renewal gave a short right a long date

**How it showed.** A volunteer of 400 days was made a researcher for 20. `renew --valid 30d` then signed a researcher's certificate for 400.

**Found by** a model testing the last fixes.

**Cause.** A fix had every renewal outlast all of its member's certificates, so that each machine would take it.

**Fix.** It does so only if it gives no right that one of those lacks.

**Test.** `CommandOrdersTest.aRightOfAShortInvitationIsRenewedOnlyAsLongAsAsked`.

**Cost.** A machine that has the longer certificate does not take such a renewal, and needs the invitation.
