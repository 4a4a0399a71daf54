# Saving 8 GiB without giving it to every keeper

**Problem.** Inputs stopped at 256 MiB, the gateway and all eight keepers held them whole, and in [the fleet](fleet-baseline.md) half of the researchers had no saved job at any time.

| Who keeps a byte | Copies | Why not, or why |
|---|---|---|
| All keepers | 8 | As before |
| Peers chosen by the chunk's hash | 4 or 5 | Spreads best, but needs receipts, leases and repair of its own beside the committee's |
| An erasure code, any 4 of 8 | 2 | Least traffic. But each range has one source, and a read after a loss needs four |
| **Five of the eight seats, in rotation** | 5 | Chosen. Seven receipts then stand for four copies, and an heir's copying is the repair |

Only the last was built. An heir does not know its seat until the others have answered, so it copies the shares of all lost seats. Its receipt does not name them,
so a lying proposer can seat it elsewhere. It then fetches that share before it takes the seat, and until then those segments are one copy short.

## The upload

Placing the inputs is a phase of hints before the ordinary save. The committee's timeouts therefore never see an upload of an hour, and safety still rests on receipts alone.
The gateway holds a window of segments, gives each to one keeper, and has the other four fetch it from that one.

A chunk is skipped only if b + 1 peers claim it. With one claim, a liar could make every segment wait for a fetch that fails. That one question serves for a retry, a second job, a resumption and a
result that becomes an input. A new job's keepers are drawn afresh, so the profile remembers its last four jobs, and their keepers are asked too.

Over HTTP the peer must hash before it signs, so the bytes are staged on its disk. Python sends all files as one upload, which saves 100,000 requests.

| Seconds until saved; method in [inputs-on-demand.md](inputs-on-demand.md) | 0.3.0 | Now |
|---|---|---|
| 1 KB by command, and by Python, warm | 0.7 to 0.8, and 0.12 to 0.18 | 0.8 to 1.1, and 0.16 to 0.22 |
| 120 MB by command, on a new grid | 7.5 to 11.5 | 4.6 to 4.7 |
| The same again | 1.3 to 1.4 | 1.2 to 2.5 |
| 120 MB by Python, warm, once; and again | refused | 2.8; 1.4 |
| 1.2 GB by command, once; and again | refused | 26; 8.4 |

46 MB/s is far below what loopback and the disk allow, and was not profiled. The client still waits for an answer after each MiB.
A job of 8 GiB in 100,000 files was saved and gave the right answer on eight real peers, but all except 30 MB of it was zeros, which are stored once.

In the fleet, with inputs of up to 1 GB, 2 jobs were unsaved when the load ended among 40 researchers, and 10 among 80. The slowest took 185 and 375 s. The dozen keepers' lines are the limit, so the erasure code is the next thing to try.

## What went wrong

- The keepers' old fault tests kept passing, because they still sent inputs in the old form. Once they sent trees, one showed that a keeper with its full share called its copy unfinished,
  so nobody could leave for good. I had seen the symptom earlier, when keepers fetched everything, and had mended only that.
- The first upload of 8 GiB gave up after 6 s: hashing had used the command's ten seconds, and one slow answer took the rest. Each placed segment now renews the limit.
- Seed 9041 of `chaos-all` was saved late. Lost uploads, stalls and copying each had the whole allowance for carrying. They now share it.
