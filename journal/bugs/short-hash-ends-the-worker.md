# A forged task ended the worker

**How it showed.** `HistoryTest`, which holds a worn worker against a fresh one, threw outside any call. A real worker would have ended, with all its steps.

**Found by** a new seeded test.

**Cause.** `Rope.parse` promises to take any bytes, and threw on a payload's hash that was cut short.

**Fix.** Such bytes stand for themselves, as other malformed ones do, and the task fails as a mistake.

**Test.** `HistoryTest`. It also fails on a labelled shared task and on a task that names a static table, if their fixes are taken out.

**Cost.** None.
