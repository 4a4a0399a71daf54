# One restart stranded a job whose committee was down to five

**How it showed.** On nine members, after two lost pairs, a restart of one keeper stranded the job for good. It was on the list of 0.2.0's known bugs.

**Cause.** With one heir for two seats, a dead keeper stayed in the committee. A restarted keeper needs five others, because that dead seat might have voted.

**Fix.** A hand-over marks up to b seats vacant. A vacant seat is in no quorum, so one answer fewer meets every quorum in as many keepers: 4 + 4 - 6, as 5 + 4 - 7 before.

**Test.** `LastFiveTest`, and `VACANT` in `scripts/model-check`. A restarted keeper votes only from the third view, so the search of two views is weak evidence. `NARROW` reaches three, with fewer schedules.

**What stays open.** With three of eight silent at once, such as two lost and a silent liar, a keeper A that restarts before [a seat is vacated](bare-quorum.md) still waits. No rule is safe. A hears B, C, D and E, and not
F, G and H. It would hear the same if A, B, F, G and H had cancelled the job, A's disk were a backup, B lied, and the three were cut off. One backup and one liar must be withstood,
and A's vote would give that job a second end. `eightMembersOutliveThreeSilentKeepersAndARestart` is expected to fail. `submit --resume` finishes such a job.
