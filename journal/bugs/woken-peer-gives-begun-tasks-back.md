# A peer that wakes gives begun tasks back

**Found** by tracing a wait of `lab sim fleet --peers 1000 --seed 62`.

**How it showed.** A laptop woke while 3,000 tasks were ready. In two seconds it was lent sixteen, and gave each back at once.

**Cause.** A newcomer declines tasks that others have begun, since it cannot find their homes without the member list. A peer that had slept counted as one until its list had caught up, and it had drawn its stretches.
While a job is repaired, nearly all its tasks have been begun.

**Fix.** After a sleep of under an hour, the old list will do. It still names about nineteen homes in twenty, and a miss costs only repeated work. A true newcomer can still wait like this.

**Test.** `WholePeersTest.aPeerThatWakesTakesATaskThatOthersHaveBegunWhileItCatchesUpOnTheList`.
