# A third always-on invitation kept every change from being confirmed

**How it showed.** Six peers ran, of which two were always on. The operator invited a third always-on member, who had not joined yet. `shares`, `release key`, `renew` and `revoke` then took effect but exited with 69.

**Found by** a model tester, on real processes.

**Cause.** From three always-on invitations on, only those members are [witnesses](../witnesses.md), and three must have a change.

**Fix.** Two of the first three always-on members now confirm a change together with any third machine. A rotation in turn needs two of those three to answer, so it still meets every confirmed change.
Old copies of the folder agree on who the first three are, so the rule holds however many are invited later. That was wrong once a right changed, so the folder now [records them](first-three-witnesses-shifted.md).

Letting any machines confirm while an always-on member is unseen was rejected. Nothing tells an unused invitation from a forgotten peer, and a rotation would have to hear every laptop.

**Cost.** `rotate` needs `--few-peers` while two of those three are away, even if many later ones answer.

**Left.** With only one always-on member running and two invitations unused, changes still exit with 69. The message names them.

**Tests.** `anUnusedInvitationKeepsNoChangeFromBeingConfirmed` and `aRotationHearsOneOfTwoWhoConfirmedThoughMoreWereInvitedSince` in `WitnessesTest`, and `CommandOrdersTest` on real peers.
