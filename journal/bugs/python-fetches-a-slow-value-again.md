# Python fetched a slow value again and again

**How it showed.** At 2 Mbit/s, `result()` never returned 50 MB.

**Found by** a model testing the clients, on real processes.

**Cause.** The peer sends nothing until it has the whole value. Python gave up after 180 s and asked again.

**Fix.** A request for a value waits for as long as the peer shows life.

**Test.** `test_slow_value.py`.

**Cost.** None.
