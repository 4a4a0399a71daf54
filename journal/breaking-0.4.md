# Trying to break the mechanisms of 0.4.0

A model that had written none of them read the code of [outcomes that are not final](not-final.md), [failing disks](failing-disks.md), [a profile's memory](profile-memory.md) and [outbreaks](bugs-in-large-jobs.md).
It then tried its suspicions in the simulator, and used small grids of real processes as a researcher would. It had about half an hour on three crowded cores, so each real run was made once, and no time in it is a measurement.

## What broke

| Fault | Found by | State |
|---|---|---|
| [A discredited outcome became the end](bugs/discredited-outcome-becomes-the-end.md) | reading, then the simulator | fixed |
| [One keeper could make a result expire](bugs/backdated-end.md) | reading, then the simulator | fixed, but for the time since the last hand-over |
| [A large value was not shown beside seven bad disks](bugs/large-value-beside-bad-disks.md) | a sweep in the simulator | fixed |
| A file of 3 GB in `seen/` made `result` hang, as an error killed the thread that was to answer. And the message for an unreadable file named no folder | real processes | fixed: a file that is larger than any record is replaced unread |
| [A relapsing disk causes hand-overs without end on six members](bugs/relapsing-disk-hands-over.md) | a sweep in the simulator | open |
| A split just after a conviction leaves a false certificate standing | a sweep in the simulator | mended later, see below |
| `leave` waits in silence, for over 100 s, if only the peer's syncs hang. It deletes nothing, and the peer stops once the disk is back | real processes | fixed: its answer is an empty file, and is no longer synced |

The first two have one shape: a rule was checked where a value is made or stored, and not where it arrives from another peer.

## Faults during an outbreak

Twenty simulated peers ran `OutbreakTest`'s job, with the false voters destroyed and the bug showing again at 93%. Each fault came 0, 1.5 and 3.5 s after the first conviction, with one seed.

| Fault | Wrong values |
|---|---|
| a power cut of all; two keepers destroyed; seven peers shut down; five keepers away for two minutes | 0 of 12 |
| seven peers split off for a minute | 1 of 3, at 0 s |
| the four other faulty machines split off for a minute | 2 of 3, at 0 and 1.5 s |

In two of those three there was no outbreak at all, and in the other only four peers heard of it. The promise asks for a second answer "in time", and a split takes that away. Waiting for the absent would let any sleeper hold a job.
`OutbreakTest.alsoIfTheOtherFaultyMachinesAreCutOffUntilTheEnd` failed until [the roll call](quarantine.md).

## What held

| Where | Trial |
|---|---|
| 8 real peers, 6 killed | A small value, one of 3 MiB and a failure were each given as not final by the command and by Python. Nothing was exported, and `--output` wrote only `FILE.not-final`. After all had been down and come back, each ended as it had been shown, and a job that was cancelled meanwhile ended as cancelled |
| 8 real peers, with the fixes | All were killed just after a submission, and two started again. The command and HTTP gave the value of 3 MiB as not final, and it later became the end. With `disk_mb` then at 1 on all, it could still be read, and a new job was busy. `leave` gave up after 20 s when its own syncs hung |
| 5 real peers | Files in `seen/` that were cut short, random or open to all; a plain file or a dead link in its place; four racing submissions of one name. With every database emptied, one read gave a small result back to the grid |
| 6 real peers | A running peer's folder was moved away for 25 s and back: nothing was made in its place, and it kept jobs again. A peer whose syncs hang raised its alarm, and another stopped 36 s after SIGTERM |
| simulator | Eight kinds of bad disk and then a loss, on 5, 6 and 7 members. A large value beside four bad disks of eight keepers, and through a restart of both survivors. A large outcome that is discredited while its keepers stay up |
| reading | A witness's signature at f = 0 has another basis, so a lone liar cannot cite it as an outbreak's second vote |

A remembered end whose large value the grid has lost is `done` under `status`, and `result` gives no answer after a minute.

## Not tried

The page in a browser, a stand-in on real processes, the lab's lying peer, a keeper that lies about its disk, drive images on real peers, a read-only `seen/` (the runs were root's), handing back to fill others' room, and a full board of specimens.
