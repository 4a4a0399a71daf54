# A job with two answers ended with one of them

**How it showed.** Half of 16 machines gave one answer, and half another. In 2 of 150 seeds the job ended with a value, and should have failed as `unrepeatable`.

**Found by** `UnrepeatableTest.aJobWithTwoAnswersFails`, when larger votes shifted its timing.

**Cause.** One side convicted all of the other before an ordinary panel split, and then did the job again alone. A split on a specimen fails no job.

**Fix.** A peer reports the job as unrepeatable once over half of the members are convicted in it. Both seeds had nine.

**Still open.** A side of at most half that is convicted whole looks like a shared bug, and the other side's value stands.

**Test.** The same.

**Cost.** A job fails on a grid where most members are caught lying in it.
