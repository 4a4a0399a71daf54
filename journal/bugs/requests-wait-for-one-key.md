# Requests with one key were answered after up to 26 s

**How it showed.** With the other peers paused, three retries at once got 504 after 8.5, 17.1 and 25.6 s.

**Found by** a model testing the clients, on real processes.

**Cause.** The wait for the key had no limit, and the ten seconds began after it.

**Fix.** The wait counts, and ends in 504 after 6 s. Time in which the other request compiles is left out of those 6 s.

**Test.** `TrueRepliesTest.aRequestDoesNotWaitForItsKeyWithoutEnd`.

**Cost.** None.
