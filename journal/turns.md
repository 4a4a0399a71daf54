# Turns among one researcher's jobs

The figures are those of `43413bb`. A small job has since been [kept on fewer workers](waking-and-warming.md#workers-that-a-job-reaches), which slows it.

**Problem.** Cores were shared among researchers only. A job stayed on the peer where it began while its researcher's large job held the rest of
their share. On 16 simulated peers a job that takes 5 s alone took 70 to 75 s. It now takes 8 to 9 s.

`quarry lab sim small-behind`, seed 1, gives the median and worst of eight small jobs behind 100 large ones. The aim is twice the time alone, plus 1 s.

| Peers | Alone | Its own researcher's, before | After | Another's, before | After |
|---|---|---|---|---|---|
| 16 of one slot | 0.4 s | 2.1, 3.0 | 0.9, **2.0** | 2.1, 2.2 | 0.8, 0.9 |
| 64 of four | 1.1 s | 2.8, 5.0 | 1.7, **3.5** | 5.0, 7.2 | 1.4, 1.6 |

One earlier run of the second row had a job of 22 s, which we did not explain. Simulated `campus` without liars on 24 peers kept its goodput (0.470 and
0.469, against 0.463 and 0.471). Its median slowdown fell from 2.5 to 2.1, for about 30% more messages.

## What the census carries

| Option | Verdict |
|---|---|
| a row for each job | tables would grow with the number of jobs. Not built |
| the best rank that waits, for each researcher | a minimum is one liar's word, which could starve a researcher. Not built |
| cores by researcher and turn | chosen. Sums are as hard to move as before. A job is as well off as the cores of its turn and earlier |

## How cores move

Plain tasks on 64 peers with five researchers. One of them adds jobs that need 30 s of their share at a higher priority, and then a stream of fresh
jobs at three times their share.

| Rule | Urgent job, over its time at the share | Least share of another, in the stream |
|---|---|---|
| none | 12 and more | 0.93 |
| the first job claims like a new researcher | 2.0 to 2.2 | 0.75 |
| and peers that are called pause a later job | 0.7 to 0.9 | 0.59 |
| **claims for at most a quarter of a level, and calls for as long as the census shows later jobs** | 1.0 to 1.2 | 0.80 |

With claims alone the job got about half its share, since a core fell back on the large job whenever a loan ran out. Stronger claims helped at 1,000
peers (2 to 3 times, against 3 to 11), but cost the others more, so they were not kept. On 16 peers the stream still takes one other down to 0.74.

## What went wrong

- **A small job waited seconds on a peer that had made room for it.** Two paused steps are always owed every turn. A small job's step now has its first
  turn at once, which took the jobs on 16 peers from 1 to 6 s down to 0.6 to 1.0 s.
- **A job of 30 s steps passed for small,** as none had ended, and its backups displaced its own steps. A call now counts the job's age too.
- **Large jobs of one size kept displacing each other.** Past 4 s, service counts four times over in a call.
- **Sending a researcher to the back when their first job left** also cost them cores that they had held before it came. It now applies only to a place
  that was won for that job.

## A flooder with long steps

In `flood` on 16 whole peers, the flooder had about two shares from 15 to 45 s after the others arrive, and the least of them 0.5 to 0.7. The earlier
search does the same under this work core (2.25). The cause is that a long step pauses for its researcher's less served job, so the core seldom comes free
for anyone else: without that rule the flooder had 1.0, 1.25 and 1.35 in three seeds. Letting only one such step wait did not help (1.8 to 2.3), and
having no head starts helped little (1.7).

A researcher with over 1.2 times the level now counts as rich. Three seeds:

| A rich researcher's long step | Flooder's share | Least of the others |
|---|---|---|
| pauses for their own less served job, as anyone's does | 2.05 to 2.29 | 0.57 to 0.65 |
| does not pause | 1.49 to 1.53 | 0.72 to 0.76 |
| **pauses for researchers who are not rich** | 1.40 to 1.59 | 0.82 to 0.89 |

The others are now within 20% of an equal share. The flooder is not, since paused steps are owed half of their core.
