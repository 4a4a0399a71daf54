# Inputs were let go before the end that frees them was written

**How it showed.** While an end waited for its value, a keeper unpinned the inputs. After a crash, the old record would seat it without them.

**Found by** a model reviewing the design.

**Cause.** The record in memory decided what was needed.

**Fix.** The files stay until the new record is on disk, unless its value has no room beside them.

**Test.** `EndedInputsTest.aKeeperKeepsTheInputsUntilTheEndIsOnItsDisk`.

**Cost.** None.
