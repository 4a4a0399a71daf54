# An old copy of the operator's folder undid a confirmed change of shares

**How it showed.** The manual said that any command could lose a change of shares, against the promise that a confirmed change lasts.

**Found by** a model that listed the documents' contradictions.

**Cause.** Of two rival charters, the shares of the greater serial held. An old copy that reaches only lagging peers can sign a greater serial.

**Fix.** Each researcher's count has a date in the charter's additions, and the later one holds. Only the last 256 are dated, and the others count as dated with the oldest of those. A rotation clears the dates, which a thief could set far ahead.

**Test.** `SharesTest`.
