# Python's `NoAnswer` came 16 s after the patience

**How it showed.** The peer froze while it sent a large input to the keepers. With a patience of 10 s, the error took 26 s.

**Found by** a model tester, on real processes.

**Cause.** Any progress before the silence earned a whole new round of patience.

**Fix.** A further round gets only what is left since the peer's last sign of life.

**Test.** `test_the_patience_counts_from_the_last_sign_of_life` in `python/tests/test_lost_upload.py`.
