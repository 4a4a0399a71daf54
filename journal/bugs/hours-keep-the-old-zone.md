# A volunteer's hours stayed in the zone in which the peer started

**How it showed.** A machine with `hours=0-3` moved from Tokyo's zone to London's, and worked at 16:12 by its clock.

**Found by** a model tester, on a real process.

**Cause.** The JDK reads the system's zone once.

**Fix.** The peer has the JDK read it again every ten seconds, off its own threads.

**Test.** `VolunteerTest.hoursFollowTheMachineToAnotherZone` has the zone as a sensor. The reading itself was checked only with the tester's script, which needs a mount namespace.
