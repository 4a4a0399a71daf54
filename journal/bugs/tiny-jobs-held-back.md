# Tiny jobs do not begin behind their researcher's long ones

**Open.**

**How it showed.** One researcher had 90 jobs of hours on eight peers, and then submitted six jobs of 10 ms and one more long one. Four ended in 3 s.
The other two had not begun after 77 s, and said "no peer has taken the root task yet". The machine had about three runnable threads for each core.
A second such run passed. With 20 tiny jobs, seven had no end after 60 s. All 20 ended in 3.1 s behind 30 long jobs, and on 0.6.0 in 4.3 s behind 90.
In the simulator, two of six have no end after 120 s. Behind 30 long jobs, all six end in 0.4 s.
The manual says that a free core goes to small jobs first, and that a researcher's cores go to their job of least CPU time.

**Found by** a model tester, on real processes.

**Cause.** While 48 jobs that have begun have no core, `StarvedRoots` leaves their like to idle cores. Only the researcher's latest job is excepted, and a job stops being that for good when another is saved.
Nothing bounds the wait, and no core is idle while the long jobs last. So the job waits until fewer than 48 are starved, which may take days, or for ever if they never end.

**Fix.** None yet. A job that has been held back for long could get its first slice all the same. Meanwhile, another `--priority` should avoid it, since that makes it unlike the others.

**Test.** `PassedOverRootsTest.andTheirManyLongOnes`, which is expected to fail.
