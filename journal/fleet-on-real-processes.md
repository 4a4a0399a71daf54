# The fleet on real processes

**Problem.** Every figure for `fleet` came from [the simulator](simulating-the-fleet.md). No real grid had had large files, NAT or slow lines.

## The question for several machines

Does the simulator predict the goodput and the volunteers' traffic of 1,000 real peers within 15%?

One machine cannot say. A peer of this scenario takes 5% of a core when settled, twice that during uploads, and about 200 MB, so 1,000 need 100 cores and 200 GB.
With 40 peers there are no crews, and the median's traffic follows the two or three jobs that happen to start while it is measured.
The smallest fleet that answers it has 28 machines of 8 cores, with 36 peers each, as in the earlier runs of that size.

## Lines and NAT

| Option | Why not, or why |
|---|---|
| A network namespace for each peer, with `tc` and `nft` | The kernel's own queues. But it needs root, and routes between machines for 1,000 addresses |
| A proxy for each peer | Twice the sockets, and it cannot tell who dials |
| **A handler in each peer's own connections** | No privileges, and the same on any number of machines. The dialler knows both ends, so it imposes the delay and the NAT |

The handler shares the simulator's arithmetic for a line, so TCP under congestion is not tested. Tasks wait, code and inputs are random bytes of their sizes, and loading is a wait of the simulator's length.
Transfers, relays, TLS, disks, caps and clients are real. A departure closes its sockets, and a sleeper's kernel still accepts connections.

## The answer: goodput yes, traffic no

Seed 1, ten minutes of load, at `3905f59`. Those machines that were sampled were about half idle. Their traffic went through tunnels, and their processors differed. It took 133 core-hours.

| | Real | Simulated |
|---|---|---|
| Goodput while full | 0.438 | 0.449 |
| Median volunteer when idle, MiB a day | 15.6 | 15.7 |
| **Median volunteer when busy** | **17,200** | **7,490** |
| Median dedicated peer | 1,260,000 | 1,610,000 |
| Capped peers | 737 | 595 |
| Wait for work: p99, worst | 3.8 s, 14 s, with the drain | 1.1 s, 1.7 s, without |

**Neither run is a clean one.** The simulated figures were read when the load ended. The real run was stopped 14 minutes later, with none of 574 jobs wrong or changed, 7 late answers, 45 jobs unsaved and **2 counted as lost**.
One of those was still running steps. The other had given its result, and its second reading began as the other machines shut down. They now stay up for that.

The gap is in how often peers change jobs, and not in the transfers. A sample of real laptops needed 7,250 MiB a day of new code and moved 15,900, which is that twice and the protocols. Simulated ones moved 7,380.
My guess is that real messages wait behind bulk on full relays, where simulated ones overtake it, so that more peers stay idle until they take any job. That was not tested.

On one machine, 40 peers on four cores for four minutes drained with no violation. Goodput was 0.438 against a predicted 0.472, and the median 8,230 against 5,190. The cores were full during the uploads.

## Uploads do not drain

The script has 29 GB of inputs. With five copies, twelve dedicated lines of 100 Mbit/s need about 1,000 s for that, before what they relay. Those lines were nearly full for 18 minutes.
All uploads go on at once, so the large ones all end late: by the end 48 jobs with 7 GB were saved, and 45 with 22 GB were not, though the dozen held 100 GB. Admitting a few at a time would end most sooner.

From minute 17 steady volunteers reached their caps. The dedicated lines then carried only a third as much, and for two minutes tasks found no peer that served their inputs.
The simulated drain still had 34 jobs open at minute 20, after three minutes with five times the usual events. Neither was traced.

## What the records showed later

**Neither job was lost.** One was saved at 903 s and still ran new steps at the end. The other gave its result at 790 s, and was read again at 1,440 s, within two seconds of all twelve dedicated peers' shutdown.

**The gap in traffic is the last two minutes.** The mean laptop's pace was 6,200 to 9,700 MiB a day from 210 to 450 s, near the simulator's 7,400 for the measured stretch. From 480 s it rose to 38,000.
Dozens of researchers were still uploading, so work ran short, and idle peers took any job: hosts fetched 1.2 GB of code in minute 5 and 6.1 in minute 9. In the drain the pace reached 89,000.

**The collapse from minute 17** was [one liar's needless loans](bugs/ended-job-fills-an-idle-grid.md). Uploads are now [admitted a few at a time](admitting-uploads.md).

## The question for a second run

With those changes and [smaller crews](volunteers-traffic.md#crews-that-follow-use), does the same scenario and seed drain with nothing lost or late, and is the simulator's traffic now within 15%? It needs the same 28 machines.
The verdict at the first run's 24 minutes is given too, but the machines stay for 32, which is the lab's limit on one machine: the uploads alone need over 17.

A further 32 machines in four sites answer what is [only simulated](small-steps.md#on-256-cores): how long graphs take on 256 cores.

## The second run

**It did not drain either.** It ran at `5a264f57c`, which had the looser rule on absent voters that was taken back later. Its goodput while full was 0.449, and the simulator's 0.462.

| | First | Second |
|---|---|---|
| At 24 minutes: unsaved, still running | 45, 1 | 24, 6 |
| At the stop, after 32 | | 0, 6 |
| "No answer"; late | 673; 7 | 286; 5 |
| Volunteers stopped by their caps | 11 | 0 |
| Median MiB a day: real, simulated | 17,200; 7,490 | 12,100; 8,630 |
| Worst wait for work | 14 s | 21 s |

The lab counts those six as lost. All were saved after 1,680 s, and finished steps in the last 20 s. Needless loans took over half of all steps in most of the time from minute 18, and cut the keepers' traffic to a third at worst.
The simulated median rose, so the gains on small grids did not show at this size. It took 308 core-hours with the graphs, some of them idle. A run of `real` in four sites was void, as three machines were not ready in time.

## A wrong guess

In one run four sleepers seemed to die without a word. They were those that were stopped when the lab's shell exited, at which Linux sends a hangup to a group with stopped members. Under `setsid` it did not happen again.
