# Tasks that need over half a heap, and do not say so, are late (open)

**How it showed.** Two such jobs on five peers with 512 MB took over the audit's 90 s, in both of two runs. They ended with the right values. Release 0.4.0 passed beside the second run. In the first, one peer was also still busy just after a cancel.

**Found by** a model running the promise check.

**Cause.** Not traced. A worker for each researcher, and the bounds on those, are the likeliest changes.

**Fix.** None yet.

**Test.** `python3 -m audit.promises --peers 5 --slots 3 --heap 512 --no-load heavy`. No test is marked as expected to fail.

**Cost.** None.
