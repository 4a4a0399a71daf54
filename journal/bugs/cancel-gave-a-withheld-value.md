# `cancel` and HTTP's status gave a value that `result` withheld

**Found by** a model tester, on real processes with two machines that shared a bug.

**How it showed.** `quarry result` exited with 4 and gave no value. `quarry cancel --json`, `POST /v1/jobs/JOB/cancel` and the `preview` of `GET /v1/jobs/JOB` gave the false one.
By reading, so did `quarry status` without `--json`, `quarry stop --json`, `result --export`, a sweep's output, the page, and the Java client's `status` and `cancel`.
Another model tester showed the export, and that the command gave a doubted failure with status 1, where HTTP gave 409.

**Cause.** A status always held the value, and each command or route had to remember to take it out.

**Fix.** `JobStatus` decides. One that names convicts is withheld until `accepting()` is called on it. Its JSON then has no value or failure, its parts are refused, and reading its outcome throws.
So code that forgets to ask now fails, where it leaked. `--accept-convicted` and `accept_convicted=true` only call `accepting()`.

**Cost.** A Java program that took such a value with `withValue(status(id))` must add `accepting()`. An export and a sweep's remaining rows need `--accept-convicted`.

**Still so.** `verify` works offline. An export from before the convictions, or one with its proofs taken out, is valid.

**Tests.** `SuspectResultTest` and `ConvictedResultTest.noneGivesItsResultUnlessThatIsAccepted`.
