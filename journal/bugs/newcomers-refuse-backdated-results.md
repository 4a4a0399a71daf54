# Newcomers took no copy of a result that ended while dates were behind

**How it showed.** All holders' dates were a month behind at a job's end, and were then set right. As newcomers replaced them, the result was lost.

**Found by** a model reading the code, and shown in the simulator.

**Cause.** The holders kept the result, since they had not seen its retention pass. But they offered it with its old date, which newcomers took for expired.

**Fix.** When a peer calls a result expired, a holder moves its date on by the time that was skipped. It does so only if that is over half a retention, and b+c+1 others keep the result too.

**Test.** `KnownLossesTest.aResultThatEndedWhileAllDatesWereAMonthBehindPassesToNewcomers`.

**Cost.** After a whole grid was off for weeks, its results stay up to a retention longer on newcomers too.
