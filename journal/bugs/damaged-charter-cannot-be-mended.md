# Nothing could mend a damaged charter

**How it showed.** The peer did not start, and `quarry join` failed on the same file. Only a new profile helped, which gave up the jobs that the machine kept.

**Found by** an independent tester (a model), on real processes.

**Cause.** A renewal opened the whole old profile first.

**Fix.** `join` takes the invitation's charter if the profile's cannot be read, and the message says so.

**Test.** `KeysTest.joiningAgainMendsADamagedCharter`.

**Cost.** The profile lacks later revocations until it meets a peer.

**What failed.** Given an invitation from elsewhere, `join` then said that the profile belonged to that cooperative. A model tester saw it. The refusal now names a cooperative only if it is not the invitation's.
