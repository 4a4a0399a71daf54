# Lost alarms released a false value

**How it showed.** The roll call failed, the keepers' alarms did not reach each other, and the job ended with a shared bug's value.

**Found by** a model reviewing the roll call, and then shown in the simulator.

**Cause.** A keeper sounded its alarm for a fixed time, and then released the outcome.

**Fix.** It goes on until there is an outbreak, the voters turn out to have passed, or the specimen lapses.

**Still open.** The old limit stays where alarms cannot count: with no more than f keepers, and in a job of a 0.4.0 runtime that is 12 hours old.

**Test.** `OutbreakTest.aFalseValueIsHeldForAsLongAsAlarmsAreLost`.

**Cost.** The end waits for as long as the alarms are lost.
