# A shared bug won if its voters left

**How it showed.** Two faulty machines certified a false value and left. A third was convicted, and the job ended with the false value.

**Found by** a model reviewing the roll call, in the simulator.

**Cause.** The roll call gave way to save time in four cases: a tenth of the voters could stay untested, a job of over ten CPU hours or four hours of age was never redone, a full list passed as a sample, and an untested voter counted only if some peer remembered its vote.

**Fix.** An outcome is released only if its list is whole and at most f members on it are untested. Otherwise the job is done again. Redoing only those members' steps needs every item to be kept, which [is not built](../cost-of-a-conviction.md).

**Still open.** A job of a 0.4.0 runtime keeps the lapse of alarms at 12 hours, since its old hosts would never screen their facts after that. Its specimens also [end with their shunnings](outbreak-lapses.md).

**Test.** `OutbreakTest.alsoIfTheyLeaveItAlone` and `alsoInALargeOrOldJobOrIfNobodyRemembersThem`.

**Cost.** High. One conviction and one lost voter double a job, as does one conviction in a job with 256 voting machines. `CostOfAConvictionTest` demanded under 1% with a lost peer, which is exactly the unsafe case. It now demands that with no lost peer, and one redo with one. Its old demand is expected to fail.

**Later.** [Recalls](../recalls.md) keep the rule and redo only the steps in doubt. The old demand of under 1% with a lost peer holds again.
