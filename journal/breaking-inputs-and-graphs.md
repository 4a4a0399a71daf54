# Trying to break inputs, the byte store and graphs

A model that wrote none of this code used it on grids of 8 to 12 real peers, on a busy machine. Each trial ran once, and each answer was
compared with that of `quarry run` or of the release that stored it. None gave a wrong value or lost a saved job.

## Needless tasks held up a graph's failure

This has been [mended since](bugs/needless-tasks-hold-every-core.md).

A graph has 64 chains of 20 short tasks. The leftmost throws in its 11th row, and from that row on one in eight of the others loops for ever.
A sequential run never starts those. On 8 real peers 0.3.0 gave the failure in 8 and 7 s. This release had not after 12 minutes, and held all the cores.

`NeedlessTasksTest` has a like case in the simulator. A tile runs all of its tasks, and the graph starts again plain only after ten minutes.
Three seeds ended after about 800, 980 and 1,140 s, and within 20 s with no endless task. The test first allowed 900 s, which was a wrong guess; it now allows an hour.
The real peers never logged `work_graphs_untiled`, so their graph may not have been tiled, or the fallback failed. That was not traced.

## What broke, and is mended

| What happened | Cause | Test |
|---|---|---|
| A false tile of 400 KB opened into a graph of 1.6 GB, which a peer serialises to hash it. Seen in a unit test only | A tuple holds equal elements once, and only edges were counted | `TilingTest` |
| An upload whose file had changed stood still until it was stopped at 100 s. It now ends in 16 s, and names the file | The client did not check what it read, and did not count the wait | `ClientLoopsTest` |
| In `quarry run` a changed input gave a stack trace, or new bytes for a chunk that had been read before. A deleted one gave an exception that the job could catch | A chunk was checked once, though it is read from its file each time. Each read now costs a hash, which was not timed | `JobInputsTest` |
| A file of `/proc` was an empty input. It is now refused; 0.3.0 read it | Its size is 0 | `JobInputsTest`, `test_arguments.py` |
| A loop of links was refused with only its path | | `JobInputsTest` |

Left as they are: a file whose name is not UTF-8 is said not to exist. The command takes a name with a line feed, and HTTP refuses it.
A keeper whose files had rotted logged a failed repair as `DISK_FULL`.

## What held

- A grid of 0.3.0 with done, failed, cancelled and running jobs opened. Values and an export were unchanged, and a 12 MB value served as an input.
  The running job, a replay and a resumption ended with the reason.
- 100 MB of inputs outlived two pairs of lost disks, the first at the acknowledgement, and then damage to every chunk at the two fullest peers, all before the first read.
- 120 MB outlived two kills in mid-upload, the gateway's among them, a blackout with a wiped disk, four times `leave`, and two more kills.
- A failed job with 100 MB replayed after six of twelve peers were lost. Cancelled jobs resumed. A retry with the changed file put back was the same job.
- Odd names, empty files and folders, links, ranges at the edges of blocks and chunks, 100,000 files, both limits, and Python's keys.
- Twelve random graphs with failures, nulls, subtrees and values that grow to 320 KB gave the same value, or the same failure and path. Three of them,
  three `TaskBench` patterns and five games ran while one peer was killed and another frozen about every 15 s.
- Damaged, empty and unwritable caches of rewritten classes, and three runs at once.

## Changed tests

The keepers' tests on input trees, `BlobStoreTest`, `PayloadJobsTest`, `ChaosTest` and `ProcessWorkersTest` keep their sizes, limits and faults. `ForgettingTest` allows less.

- `SlowLinksTest` had lost its case of an input on a slow link. It is back.
- `JobFilesTest` sums the keepers' bytes, so it no longer shows that each pays. `RoomTest` shows that inputs give way to a value, and no longer that they go unasked. Both follow the design.
- `WaitReasonsTest` is looser: it would pass if a healthy job nearly always said that its figures may lag.
- `PoisonedGridTest` now looks for an honest member only in the convict's column, which is what it is about. It would miss one if the columns changed places.

## Not tried

Inputs over 150 MB, full disks, an interrupted migration, and lying keepers or gateways. Unlisted peers, registrars and `KeeperOrder` were only read, and relays not at all.
