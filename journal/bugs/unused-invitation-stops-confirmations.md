# A third always-on invitation keeps every change from being confirmed (open)

**How it showed.** Six peers ran, of which two were always on. The operator invited a third always-on member, who had not joined yet. `shares`, `release key`, `renew` and `revoke` then took effect but exited with 69.

**Found by** a model tester, on real processes.

**Cause.** From three always-on invitations on, only those members are [witnesses](../witnesses.md), and three must have a change.

**Not fixed.** No fix was tried. Nothing tells an unused invitation from a forgotten peer, and if other machines could confirm, a rotation would have to hear them too. The message names the member. It ends once they join or are revoked.

**Test,** expected to fail: `WitnessesTest.anUnusedInvitationKeepsNoChangeFromBeingConfirmed`.
