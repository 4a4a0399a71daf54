# `members` showed a volunteer who could still run jobs

**How it showed.** A roster took a researcher's right away at a renewal. Her profile went on submitting, and nothing said that it could.

**Found by** a model testing access, on real processes.

**Cause.** A certificate holds until it expires or its key is revoked. The folder kept only the latest.

**Fix.** The folder keeps each replaced certificate that gives more, and `members` shows it until it expires. `renew` says how to end the right at once, as `invite` does.

**Test.** `OperatorCommandsTest.aRightThatARenewalCannotEndAtOnceIsShownUntilItDoes`.

**Cost.** Ending a right before its date still takes a revocation.
