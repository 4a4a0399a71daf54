# A rotation can still miss a confirmed revocation (open)

**How it showed.** Three of eight peers confirmed a revocation while five were off. Then those three went off, the five came back, and the operator's folder was restored.
Plain `rotate` exited with 0. With all eight on again, the revoked member was let in. The three kept the revocation, and the operator's next command warned of it.

**Found by** a model tester, on real processes.

**Cause.** Three silent [witnesses](../witnesses.md) stop a rotation, but three silent machines can count as fewer:

- An always-on member counts as heard when any of their machines answers, though another one confirmed.
- With under three always-on members, one volunteer's machines confirm as three, and are silent as one unless the profile remembers them.
- An old copy of the folder does not miss members who were invited after it was made.

**Not fixed.** No fix was tried. Counting the profile's silent contacts would mend the first case only while the profile remembers them, and would refuse a rotation whenever three remembered laptops are off.
The folder has no record of machines, so the peers would have to store the witnesses that they have met.

**Tests,** expected to fail: `WitnessesTest.aRotationHearsAMachineThatConfirmedThoughItsMemberHasAnother`, `andThoughOneVolunteerHasAllThree` and `andThoughAllThreeWereInvitedAfterTheBackup`.
