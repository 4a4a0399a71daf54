# Why the simulator's waits were too short

Its waits at 1,000 peers were off by 12% to 33%, and its median in `campus` was 0.10 s against 0.17 s. We blamed cold
JVMs and shared cores. To find out, a throw-away build logged every dial, every steal's round trip, and the peer thread's
CPU and run-queue time, on 125 real processes: four machines in four sites, as crowded as in the large runs.

## What was measured

| Suspect | Real | The model had | Verdict |
|---|---|---|---|
| Timers and shared cores | a timer was 1.1 to 1.7 ms late on average among 1,000; 5.8 ms in the first 4 s of `campus` | 0 | too small to matter |
| CPU for a message | 135 to 170 µs, by regression | 200 µs | right. 400 µs moved the median in `orphans` by 4% |
| Signatures | 0.4 to 0.5 ms a check, 12 to 17 a second | 0 | under 1% of the thread |
| A cold JVM | 475 µs a message for the first 100, and about 200 after 300 | none | over in a second or two; left out |
| A round trip, beyond the wire | 2.2 to 2.7 ms on average | a tenth of the wire's time | corrected |
| A dial, beyond three round trips | 11 to 16 ms on average | 0 | corrected |
| A restart, until the peer listens | 0.93 s at the median | 0 | corrected |

The earlier estimate of 0.8 ms a message had charged timers, handshakes and compilation to the messages.

The larger causes were not costs at all, and came from reading the two side by side.

- **Links.** A real peer with over 64 links closes those that have been quiet for 10 s. The model kept each for 60 s, so
  it dialled less.
- **The warm-up.** A real fleet has run a job before the clock starts, and its idle peers have 24 lifelines to ask in vain.
  The simulated one was 5 s old, with few lifelines, and with addresses so new that offers went by way of boards.
- **Geography.** Twelve campuses at random distances stood for four sites at set ones.

Waits in seconds as median, p99 and worst, for the code of commit a3acf0d and seed 1. Every simulated row has the older fleet
and the restart time.

| Model | `orphans` | `burst` |
|---|---|---|
| links for 60 s | 0.24, 1.20, 1.88 | 0.21, 0.82, 1.20 |
| and closing spare links | 0.26, 1.57, 2.25 | 0.21, 1.11, 1.42 |
| and the four sites | 0.20, 1.15, 1.41 | 0.17, 0.99, 1.39 |
| and the warm-up | 0.26, 1.44, 1.87 | 0.24, 1.29, 1.89 |
| real | 0.29, 1.71, 2.11 | 0.28, 1.23, 1.54 |

The true geography made the prediction worse: the old one had hidden part of the error. The measured costs of a dial
and a round trip came last. On 250 peers they took the median in `orphans` from 0.088 to 0.098 s, against a real 0.117 s.
Nothing was fitted to a wait, and the model was fixed before the runs in [the figures of 0.1.0](release-0.1.0-figures.md#scale).

## Why the median is touchy

`wait_for_work_s` mixes two kinds of sample in about equal numbers. An idle peer's wait is its own. A task's is
measured against the peer that has been idle longest in the whole grid, so it follows the slowest of many. On 250 peers
their real medians were 0.07 and 0.21 s, and the joint one lies on the slope between them. The model's mean for idle peers
was 8% short when its joint median was 25% short.

## How the prediction did

On nine new runs of 1,000 processes, ten of fifteen waits were within 20%, and the median in `campus` was just within it.
Thirteen of the fifteen were short, so a bias remains. The hypervisor took 7% to 10% of the cores in `campus` and `orphans`,
and in the earlier runs timers were 30 to 50 ms late once in a thousand. Such rare stalls would lengthen the longest idle spell, but they
are not modelled, and this was not tested. `needle`'s median was 0.11 s against 0.20 s predicted, and was as far off before
these changes. Its cause was not found. Only `orphans` and `burst` ran three times, for want of machine time.
