# A rerun whose rows failed replaced their good values

**How it showed.** After a change of the job, every row failed, and the errors replaced the only copy of the earlier values.

**Found by** a review of 0.6.0.

**Cause.** An output counted as whole once each row had a value or an error.

**Fix.** If rows fail that had not before, and the earlier output has values that the new one lacks, it is first copied to `OUTPUT.sweep/earlier-N.csv`. No copy is ever overwritten. Leaving the output as it was lost, since a script would read stale values after status 1.

**Test.** `SweepAgainTest.rowsThatBeginToFailLeaveTheirValuesInACopy`.
