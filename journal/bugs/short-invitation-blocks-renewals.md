# A short invitation withdrew one renewal, and kept the next from a machine

**How it showed.** A member was renewed while a desktop was off, and then invited for a short time. After the next `renew`, the desktop was refused as expired. And a renewal for 120 days never reached a machine that had 400.

**Found by** a model testing renewals, on real processes.

**Cause.** Both the edition and a renewal's least date came from the latest certificate, not the longest.

**Fix.** An edition has each member's longest certificate, less the rights that the latest lacks. A renewal outlasts all earlier ones.

**Tests.** `CommandOrdersTest.aShortInvitationWithdrawsNoRenewal` and `norDoesItKeepTheNextFromTheFirstMachine`.

**Cost.** A renewal can last longer than `--valid` says, as it could before.
