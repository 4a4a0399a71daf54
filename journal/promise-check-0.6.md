# The promises of 0.6.0

A model that had not written the code listed [the promises](../audit/PROMISES.md), and ran every line of [the audit](../audit/README.md) on a fresh seed. This page has every run.

**No run gave a wrong value, changed an end, shunned an honest member or lost stored data.** Of the 29 lines, 23 passed their latest run. The other six each missed a limit on time.
The release candidate is c5290a1e. The commit cc48c5ab differs from it only in Python's client and runtime, and in documents and figures. There was time for only five whole lines on that code, so the other rows are of the hours before.

## The audit's lines

A line is named by its first scenario or its mix. Each loaded line had eight cores to itself. Lines with `--no-load` shared eight with up to two others and a simulator, unless the row says "alone".
"Jobs" counts those that were saved. All of them ended rightly, unless the row says otherwise.

| Line | Commit | Seed | Jobs | Result |
|---|---|---|---|---|
| default | cc48c5ab | 5154 | 1,353 | Passed |
| one liar | cc48c5ab | 4185 | 807 | Passed |
| two liars | cc9cdad7 | 27872 | 500 | Passed |
| `--laptops` | f4b75972 | 29803 | 499 | Passed |
| `searches` | 4e7176ff | 30529 | 497 | **Failed.** Two answers took 10.8 and 12.2 s in `flood`, among [a crowd of jobs](bugs/crowd-on-starved-cores.md) |
| `long_idle` | f4b75972 | 27627 | 334 | **Failed.** In `needle`, one peer of eleven waited 4.5 s for work. Not traced |
| `tricky` | 4e7176ff | 7250 | 369 | **Failed.** A peer with a damaged database refused four connections. Since mended |
| | cc48c5ab | 30583 | 326 | Passed |
| `no_room` | cc9cdad7 | 31570 | 14 | Passed |
| `evictions` | cc9cdad7 | 13476 | 33 | Passed |
| `true_bounds` | cc9cdad7 | 2553 | 29 | Passed |
| `snoop` | cc9cdad7 | 8615 | 31 | Passed |
| `stubborn` | cc9cdad7 | 26037 | 88 | Passed |
| `emptied_cancel`, 5 peers | cc9cdad7 | 29245 | 9 | Passed |
| `emptied_cancel`, 9 peers | cc9cdad7 | 6751 | 13 | Passed |
| `unwritable` | f4b75972 | 24661 | 181 | **Failed.** Two uploads to a full disk got status 500, which is since mended. A resumption through a gateway with a hung disk was saved after 13.2 s |
| `stranded_at_work` | 4e7176ff | 16212 | 82 | **Failed.** With eight of 13 peers dead, two of eleven jobs gave no outcome until those returned. Their panels were adjourned, as [the guarantees](../docs/guarantees.md) allow for 15 minutes |
| `flows` | cc9cdad7 | 25571 | 515 | **Failed.** Three submissions of 2 to 9 MiB took 10.3 to 12.9 s, which is [since mended](bugs/waiting-counted-as-carrying.md). The job of `input_heirs` was still running after its 90 s |
| | cc48c5ab | 6020 | 449 | **Failed.** No answer was late. That job was again still running, while other researchers' shares took 9 of the 12 cores |
| `c` | f4b75972 | 7642 | 308 | Passed |
| `programs` | f4b75972 | 32563 | 283 | Passed |
| `python` | f4b75972 | 3324 | 96 | **Failed.** 20 jobs were still running at the end, after up to 560 s. The four that were looked at were making progress |
| | cc48c5ab | 27007 | 93 | Passed, but only just, and with no fix for that. The slowest small job took 525 s |
| `parts` | cc9cdad7 | 15212 | 418 | Passed |
| `added_rows` (new) | cc9cdad7 | 1122 | 733 | Passed |
| `revoke_busy` | cc9cdad7 | 5971 | 369 | **Failed.** In `crowded`, [331 jobs had no end](bugs/crowd-on-starved-cores.md) after four minutes. The first run of `forgetful` was starting 70 peers on the same cores |
| `slow_leave` | cc9cdad7 | 17425 | 17 | Passed |
| `exodus` | cc9cdad7 | 31826 | 21 | Passed |
| `new_contacts` | cc9cdad7 | 14664 | 13 | Passed |
| `remote_renewal` | cc9cdad7 | 19225 | 13 | Passed |
| `second_leave` | cc9cdad7 | 1379 | 12 | Passed |
| `forgetful` | 4e7176ff | 23129 | | **Stopped** after seven minutes, before its first scenario. It shared its cores with `crowded`, and its first submissions took up to 37 s |
| the same, alone | 4e7176ff | 2367 | 18 | Passed |

These runs were parts of lines.

| Scenarios | Commit | Seed | Jobs | Result |
|---|---|---|---|---|
| `pipelines stops`, a first draft | cc9cdad7 | 27765 | 51 | **Failed.** The draft expected a whole ID in a message that has a short one. It also found that readers differ on who cancelled a job, as told below |
| `crowded`, nearly alone | 4e7176ff | 20267 | 365 | Passed. The jobs ended in 76 of their 90 s |
| `crowded`, alone | c5290a1e | 11025 | 365 | Passed, in 14 s. A lag no longer looks like a sleep |
| `needle`, six times | f4b75972 | 17912 | | Stopped at its start, to free the cores |
| `unwritable_at_work needle` | cc48c5ab | 29435 | 220 | **Failed.** No status was undocumented, and no answer was late. Again one peer of eleven waited for work, for 4.7 s |

## The simulator

`chaos-all` ran 3,000 fresh seeds at c5290a1e, in batches of 150. A seed that draws its own size, of 8 to 200 peers, takes 14 s of a core. There was time for only 900 of those, so the other 2,100 had 12 to 32 peers.

| Commit | Peers | Seeds | First seeds of the batches, in thousands | Failed |
|---|---|---|---|---|
| cc9cdad7 | drawn | 300 | 115790 | none |
| 4e7176ff | drawn | 100 | 436272 | none |
| c5290a1e | drawn | 900 | 296365, 692141, 786907, 108642, 457664, 167094 | 692141129, 457664117 |
| c5290a1e | 12 | 450 | 617398, 775641, 796834 | none |
| c5290a1e | 14 | 300 | 538168, 396015 | none |
| c5290a1e | 16 | 450 | 433529, 943407, 766268 | none |
| c5290a1e | 20 | 150 | 879561 | none |
| c5290a1e | 24 | 450 | 237049, 206082, 114870 | none |
| c5290a1e | 32 | 300 | 733776, 767058 | none |

The 3,000 seeds ran 15,256 jobs. None was wrong, lost or changed. Two seeds failed.

- **692141129** got "no answer" for 2.5 MB after 20.0 s, where 15.9 are allowed. Every round trip took 1 to 2 s. [It is open](bugs/slow-upload-is-given-up-late.md).
- **457664117** gave no outcome for 20 minutes while a job had one keeper left, after a liar was convicted in it. The job ended rightly when its keepers returned. That fits [a known issue](../docs/known-issues.md), but it was not traced further.

## What changed in the check

- The list has eight more promises, P91 to P98. A new line checks sweeps with added and changed rows, pipelines, and the operator's `stop`, under load and with a liar.
- Every loaded run again checks that an unfinished sweep leaves the earlier output as it was. No limit, workload or seed of an old line changed.
- When a stop and the owner's cancel raced, all readers saw the job cancelled, but only some saw the operator's reason. That happened in four races of four. Keepers vote on the cancellation and not on who asked,
  and earlier releases must read those votes. So the manual now says this, and the check accepts either request where both were made.

## What the failures say

- **Python is slow to warm up.** In its line, eleven researchers each need a worker on every peer, and each worker compiles the interpreter. Tasks got about a fifth of the CPU time on three peers that were looked at.
- **The job of `input_heirs` gets only its share.** It needs about 40 s of CPU with its checks, and had got 36 to 39 s when its 90 s were over. In the first run most of that was rework. The limit was left as it is.
- **The last of eleven long tasks waited over 4 s for an idle peer, in both runs.** In the first, the other ten began within 1.5 s. The like times suggest a timer, and not chance. The scenario passed in 0.3.0. It is open, and not traced.
- **Sharing cores was a mistake for two lines.** `crowded` and the grid of 70 peers each fill eight cores. But the mistake showed a real weakness, which the simulator repeats.

## Earlier runs

These came before the fixes of the last round. Each had eight cores of a busy virtual machine, unless its row says otherwise. The short line uses twelve when it can.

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

### What the default line found

| Rule | What happened | State |
|---|---|---|
| `refused_but_ran` | [Python said "busy" of a job that ran](bugs/python-says-busy-after-a-broken-try.md) | Fixed |
| `undocumented` | An empty range of an empty upload got 410 | Fixed |
| `late`, 13.7 s | [Waiting counted as carrying](bugs/waiting-counted-as-carrying.md) | Fixed |
| `late`, 10.0 and 11.0 s | A command while twelve peers started, and 3 MiB while two keepers were replaced | Open |
| `silence`, six calls | A peer found damage in its database half a minute after its start, and closed its HTTP port for 2 s while it reopened | Open, as in 0.5.0 |
| `lost` | A job at f = 2 had eleven keepers among twelve peers. It was saved as two were destroyed, and two more pairs went 16 and 41 s later. It is stranded, and gives the right value as not final | Open. [Five of its seats were lost before any heir came](bugs/stranded-on-starved-cores.md) |
| `unmet`, P58 | A job with 40 MiB of inputs was still making progress after its 90 s | Open. Tests ran beside it |

### Small jobs under every fault

Eleven peers, of which one lies, get three to six jobs a second from five researchers. At ed5e26d2, one run saved 1,135 jobs and broke no promise. The figures leave out calls to a peer that was itself hit.

| Phase | Slowest 1% of submissions | Small jobs: median, slowest 1% | In 0.5.0 |
|---|---|---|---|
| 3 jobs a second | 0.44 s | 0.19 s, 0.8 s | 0.37 s, 1.2 s |
| 6 jobs a second | 0.42 s | 0.29 s, 1.1 s | 0.53 s, 1.3 s |
| the same, and two vanish | 0.42 s | 0.28 s, 2.7 s | 0.32 s, 3.1 s |
| 16 faults in pairs, and the liar | 0.96 s | 0.21 s, 3.8 s | 1.3 s, 48 s |

The aim was 5 s. The slowest jobs were not profiled. The peers themselves used 360 s of CPU in the last phase, and their workers 170 s.

A later `audit local`, on 32 cores at 3b902f14, failed: [a deep value could not be read over HTTP](bugs/deep-value-overflows-the-peer.md).
