# A wrong date deleted every copy of a result

**How it showed.** Six seconds with a date 31 days ahead deleted a peer's results. Nobody replaced them, so after each holder's turn the result was gone.

**Found by** a model reviewing the design, and shown on real processes by another.

**Cause.** One reading of the date decided, and the other holders were not told.

**Fix.** A holder counts [time that it has seen pass](../ages-of-results.md), for lines of lists too. It tells the others when it drops a result, and refuses one that it takes for expired, so that they pass it over.

**Test.** `WrongDatesTest`.

**Cost.** A peer that was off or asleep for over three days may keep results longer by the rest of that time. A peer with records writes one row every seven hours.
