# HTTP and Python gave a doubtful result with no warning

**How it showed.** Two agreeing liars ended a job wrongly and were convicted later. `quarry result` warned. `GET /result`, `POST /cancel`, `cancel --json`, Python's `result()` and the manual's Java example said only "certified".

**Found by** an independent tester (a model), on real processes.

**Cause.** Those paths kept the job's chain and dropped the convictions that came with its status.

**Fix.** All of them take the whole status, and Python gives a `RuntimeWarning`.

**Test.** `ApiTest.aResultNamesTheConvictedMembersThatItMayRestOn`, and `test_a_result_that_rests_on_convicted_members_comes_with_a_warning`.

**Cost.** None. A Python `Job` knows the convictions of the moment when it first saw the end.
