# Four small faults of the clients

**Found by** reading (a model). Each was reproduced before it was fixed.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Over 600 kbit/s, `submit --retry ID` with its ticket gone always gave "no answer", for 0.9 MB and for 3 MB | One limit allowed 256 KB/s for fetching the files and sending them again | Time in which bytes arrive slowly does not count, and a large upload has its usual limit. The two cases are saved in 14 and 44 s | `DeadlineTest` |
| `result --wait` with a name or the start of an ID gave up on a silent grid after 9 s, not 90 | The job was looked up before the waiting began | The lookup bears silence in the same way | `FoldersTest` |
| Python refused a jar whose `Class-Path` names `../lib`, which the command takes | The upload's paths began at the jar's folder | They begin as high as the `Class-Path` climbs | `test_client.py` |
| A job reference of 9,000 characters gave 504 after 9 s | Each peer refused it, which looked like silence | The client refuses what is longer than any name | `test_client.py` |

**Cost.** A gateway that trickles on purpose can hold such a retry for a minute for each megabyte. Python refuses a library that is named by an absolute path, now with that reason.
