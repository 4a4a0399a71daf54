# A failed job's large inputs were never repaired

**How it showed.** Inputs of over 257 MiB went with the job's last keepers, and it could no longer be replayed or resumed.

**Found by** the model that designed the shares, which listed it as a limit.

**Cause.** Later holders of the record took no inputs of that size.

**Fix.** The last keepers repair their shares. Any other holder takes all the inputs, or is passed over for lack of room. Giving it one lost share was rejected: which share changes with each loss, and no record would say who has it.

**Test.** `EndedInputsTest.aFailedJobsLargeInputsOutliveAllItsKeepers`.

**Cost.** As its keepers go, such a job comes to have eight copies of its inputs in place of five. If no other peer has room, the last b + c + 1 keepers leave only with `--force`.

**What the fix broke.** A model testing it found that `leave` waited 286 s for heirs that had said they lacked room, and then refused although another holder had all the inputs. It now waits only for heirs that may be copying (`EndedInputsTest.keepersOfLargeInputsLeaveOnceOneHeirHasThemAndAreToldSoonIfNoneCan`).
