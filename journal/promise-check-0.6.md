# The promises of 0.6.0

Every run since `audit local` failed in CI. Each had eight cores of a busy virtual machine, unless its row says otherwise. The short line uses twelve when it can.

| Line | Commit | Seed | Result |
|---|---|---|---|
| `local`, on 32 cores | d606c8d3 | | Passed, with 183 jobs |
| `local`, on 32 cores | d606c8d3 | | **Failed.** 17 [late answers](late-answers.md), and a [doubled sweep](bugs/sweep-forgets-before-it-reports.md) |
| `local`, beside a build | d606c8d3 | | **Failed.** All 358 jobs ended rightly. Seven answers were late, after up to 18.6 s |
| `local` | bfc05f5a | | Passed, with 286 jobs. The slowest answer took 9.4 s |
| `local` | ed5e26d2 | | Passed, with 219 jobs. The slowest answer took 5.5 s |
| default, beside builds and tests | 4f6a402b | 17516 | **Failed,** in six ways that are listed below. 1,830 of 1,831 jobs ended rightly |
| `--mix programs workers blackout`, on 8 peers | ed5e26d2 | 8432 | **Failed.** All 59 jobs ended rightly. Six answers were late. It shared its cores with the next row and two builds |
| `--mix python workers blackout`, on 8 peers | ed5e26d2 | 17585 | **Failed.** 38 of 42 jobs ended rightly, and the rest were still making progress. Nine answers were late |
| liar | 56836468 | 28637 | **Failed.** All 996 jobs ended rightly. A damaged peer refused four connections, and 2 MiB of inputs got "no answer" after 14.0 s in `shutdown`, with six of seven receipts, [just after all peers had restarted](bugs/waiting-counted-as-carrying.md#after-a-restart-of-the-whole-grid). The liar was weaker than it has been since 68c5f176 |

No run gave a wrong value.

## What the default line found

| Rule | What happened | State |
|---|---|---|
| `refused_but_ran` | [Python said "busy" of a job that ran](bugs/python-says-busy-after-a-broken-try.md) | Fixed |
| `undocumented` | An empty range of an empty upload got 410 | Fixed |
| `late`, 13.7 s | [Waiting counted as carrying](bugs/waiting-counted-as-carrying.md) | Fixed |
| `late`, 10.0 and 11.0 s | A command while twelve peers started, and 3 MiB while two keepers were replaced | Open |
| `silence`, six calls | A peer found damage in its database half a minute after its start, and closed its HTTP port for 2 s while it reopened | Open, as in 0.5.0 |
| `lost` | A job at f = 2 had eleven keepers among twelve peers. It was saved as two were destroyed, and two more pairs went 16 and 41 s later. It is stranded, and gives the right value as not final | Open. [Five of its seats were lost before any heir came](bugs/stranded-on-starved-cores.md) |
| `unmet`, P58 | A job with 40 MiB of inputs was still making progress after its 90 s | Open. Tests ran beside it |

## Small jobs under every fault

Eleven peers, of which one lies, get three to six jobs a second from five researchers. At ed5e26d2, one run saved 1,135 jobs and broke no promise. The figures leave out calls to a peer that was itself hit.

| Phase | Slowest 1% of submissions | Small jobs: median, slowest 1% | In 0.5.0 |
|---|---|---|---|
| 3 jobs a second | 0.44 s | 0.19 s, 0.8 s | 0.37 s, 1.2 s |
| 6 jobs a second | 0.42 s | 0.29 s, 1.1 s | 0.53 s, 1.3 s |
| the same, and two vanish | 0.42 s | 0.28 s, 2.7 s | 0.32 s, 3.1 s |
| 16 faults in pairs, and the liar | 0.96 s | 0.21 s, 3.8 s | 1.3 s, 48 s |

The aim was 5 s. The slowest jobs were not profiled. The peers themselves used 360 s of CPU in the last phase, and their workers 170 s.

A later `audit local`, on 32 cores at 3b902f14, failed: [a deep value could not be read over HTTP](bugs/deep-value-overflows-the-peer.md).
