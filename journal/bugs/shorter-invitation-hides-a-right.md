# `members` showed as expired someone who still ran jobs

**How it showed.** After `invite bob --valid 20s`, Bob's first invitation still held, and nothing said so.

**Found by** a model testing the operator's tools.

**Cause.** A replaced certificate was remembered only if it had another right, and not if it lasted longer.

**Fix.** Time counts as a right.

**Test.** `OperatorCommandsTest.soIsTheTimeThatAShorterInvitationCannotEnd`.

**Cost.** None.
