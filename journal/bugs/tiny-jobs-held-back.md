# Tiny jobs do not begin behind their researcher's long ones

**How it showed.** One researcher had 90 jobs of hours on eight peers, and then submitted six jobs of 10 ms and one more long one. Four ended in 3 s.
The other two had not begun after 77 s, and said "no peer has taken the root task yet". The machine had about three runnable threads for each core.
A second such run passed. With 20 tiny jobs, seven had no end after 60 s. All 20 ended in 3.1 s behind 30 long jobs, and on 0.6.0 in 4.3 s behind 90.
In the simulator, two of six have no end after 120 s. Behind 30 long jobs, all six end in 0.4 s.
The manual says that a free core goes to small jobs first, and that a researcher's cores go to their job of least CPU time.

**Found by** a model tester, on real processes.

**Cause.** While 48 jobs that have begun have no core, `StarvedRoots` leaves their like to idle cores. Only the researcher's latest job is excepted, and a job stops being that for good when another is saved.
Nothing bounds the wait, and no core is idle while the long jobs last. So the job waits until fewer than 48 are starved, which may take days, or for ever if they never end.

**Fix.** Each keeper lets one held-back root through at a time, the newest of those on offer. When that job ends, the next follows within a second.
If it has not ended in 16 s, the next follows too, and the time doubles up to 64 s. So a backlog of long jobs begins one more a minute at each keeper.

**Not chosen.** Letting every job through that has waited for long, or is young, would let a backlog of long ones all begin again.

**Test.** `PassedOverRootsTest.andTheirManyLongOnes`.
