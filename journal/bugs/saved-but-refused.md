# submit said "refused" of a saved job if its ticket did not fit the disk

**How it showed.** The network dropped in mid-submission, and the profile's disk had less room than the inputs. The command gave status 2 and no ID, though the job ran.

**Found by** an independent tester (a model), on real processes.

**Cause.** The failure to write the ticket for `--retry` replaced the answer.

**Fix.** The answer is status 69 with the ID in any case, and says if the ticket is missing.

**Test.** `GridTest.anUnansweredSubmissionGivesItsIdEvenIfItsTicketCannotBeKept`.

**Cost.** Without its ticket, a retry can find the job but not send it again.
