# A keeper that cannot write is away

**Problem.** Two lost machines stranded a saved job beside six healthy spares, when two other keepers' drives were full or hung. A full keeper answered every roll call and signed no receipt, and a hand-over waits for all but the absent.
A hung one fell silent, but only once it had a write pending, and an idle keeper has none. [The earlier fix](bugs/hung-disks-stop-hand-overs.md) had mended one cause, seen from one side.

| Option | Outcome |
|---|---|
| The others give up on a keeper that does not sign | They learn of it only during a hand-over, which is too late for a pair of losses. Only the proposer sees who has not signed, so the rest could not judge |
| Watch the keeper's own writes | What 0.3.0 did. It sees nothing while idle, and nothing of the payloads' folder |
| Ask the drive for its free space | Misses quotas, inodes, a read-only mount and a hang |
| Every peer makes trial writes | 30,000 laptops never let their disks sleep |
| **Trial writes while it has a seat, and before it takes one** | Chosen |

`DiskHealth` tries the database and the payloads' folder every 4 s. The database's trial makes a stamp, and asks for 64 KiB of room, since a row that is only replaced fits on a full disk. The folder's trial syncs and deletes 4 KiB of random bytes.
Two failures in a row, or 15 s with no answer, raise the alarm. One success ends it. The time is counted in ticks, so a sleep or a leap of the clock is no hang.

## Saying so, or falling silent

Silence needs no new message. But the others ask an idle keeper only every 30 s, and a committee whose payloads' folders all fail could never decide its own hand-over, although its votes are stored.
So a stand says `unwritable`, and is sent at once. Such a keeper is lost, and no receipt is awaited of it. Its votes still count, it is not skipped as a view's leader, and it proposes last. A liar gains nothing by the claim that it could not have by silence, and
cannot make it for another seat.

**A wrong guess.** I expected a third gain, that a restarted keeper could catch up from one that speaks. It cannot: the answer closes a view, and that is a write. The test for it failed, and was removed with the claim.

## Figures

| Test | Result |
|---|---|
| `BadDisksTest`, eight kinds of fault on idle keepers | alarm within 20 s, replaced within 30 s |
| The same, with a sync of 6 s, or a failure that lasts 0.5 s in every 3 | no alarm and no hand-over |
| The promise check's `unwritable`, 12 real peers | all four jobs outlived two bad disks and then two losses, and ended 4 to 10 s later |
| `chaos-all`, seeds 91000 to 91039 and 92000 to 92029, and 94200 to 94299 at 12 peers | 791 jobs, and no violation |

**Cost.** A peer with a seat syncs twice in 4 s, however many seats it has. One with none writes nothing unasked, or once a minute while its alarm is up, so the alarm may outlast the fault by that long. An offer of a seat tries the disk at once. It costs one more sync, beside the one that it had, and at most one in 5 s.
A disk that takes over 15 s for a sync loses its seats.

**Storms.** `chaos-all` now gives peers each kind of bad disk for a while, gives one for good as one of its two losses, and spoils two keepers of a job before two others vanish.
The storms mend the two disks when they heal the grid, so they look for harm, and `BadDisksTest` for a job that stays stranded.

**Open.** The one run of `unwritable_at_work` (seed 4712) failed. Two long jobs had not ended in time, and three submissions took 12 to 19 s. Both jobs were still making progress, and the one whose status I read in full had all eight keepers.
Its four cores were 100% busy throughout, with a simulator sweep and other programs, so starved workers are the likely cause. That is not shown: it needs a run on quiet cores.
