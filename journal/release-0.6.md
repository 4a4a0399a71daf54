# Trying the release of 0.6.0

A model that wrote none of the product built the archive, unpacked it elsewhere, and used it as its users would. No stored data was lost, and no job gave a wrong value, except through [Python's `map`](bugs/map-ran-other-code.md). That is mended.

## Earlier releases and the main job

| Check | Commits | Result |
|---|---|---|
| `scripts/test-released` on the data of 0.5.0 (4aa4c998), 0.4.0 (75ea438b), 0.3.0 (546e2d86), 0.2.0 (5bc5b4b) and 0.1.0 (4a4ff4d) | cc9cdad7, f7edc9ff | Passed, with 14, 14, 10, 10 and 7 jobs of their manuals |
| `scripts/test-upgrade` from the archive of 0.5.0 | both | Passed. The last old peer fetched the update from new ones, and the jobs from before ended with their values |
| 22 programs for 0.5.0 in Java, C, C++ and Rust: its examples but `Uts`, its manual's in C, C++ and Rust, a value of 8 MB and an input of 1.5 million lines | both | The stored value, the export, HTTP and a new submission all agreed |
| 0.5.0's recipes for sweeps, HTTP, Python and Java, and its Python package against new peers | both | The same output |
| Things left by 0.5.0: three open jobs, a killed sweep, an HTTP key, a failure, a jar, a `.wasm` file, an invitation, a limit and the operator's folder | both | All opened, and the jobs ended with their values. The `.wasm` file was given `--unchecked`, as the changelog says |
| `demo` and the README's commands but `./check`, from a clone of a `file://` URL and from the archive | f7edc9ff | The right values. Only a checkout's demo has a liar, and it was caught |
| `scripts/test-archive` | f7edc9ff | Passed |

The new command refuses to resume or replay a job of 0.5.0, and says why. Such a job must be submitted again.

## Each feature through each client

All 86 cases gave the plain program's value, at cc9cdad7. No submission was busy or unanswered. Each job of the command, sweeps apart, was also exported and verified.

**Method.** Ten peers of one slot ran from the archive. About every 30 s two of them were killed and started again with their disks, 70 kills in all. The peer that served HTTP was spared.
An eleventh peer, from the lab, lied, and was replaced by another kind of liar after it was caught. Six were caught. Each case ran once, with new data, in the order of the table.

A cell gives the wall time and then the CPU time, in seconds. The CPU time is that of the client and of all peers and workers, so it includes idle peers and restarts. A † marks a case during which peers were killed.
The command's time includes its export and `verify`. HTTP and Python include `quarry build`. Plain programs ran on Java 25, `gcc -O2`, `g++ -O2`, `rustc -O` and CPython 3.11, and each figure is the median of a row's runs.

**The cores were shared with other heavy work, at a load of 59 to 394, so the wall times say little.** [Performance](../docs/performance.md) has the figures to quote.

| Small input | Plain | Command | HTTP | Python | Java |
|---|---|---|---|---|---|
| Java | 0.2; 0.1 | 3.7; 10 | 1.3; 3 | 0.7; 1 | 2.8; 5 |
| C | 0.0; 0.0 | 3.4; 7 | 1.4; 2 | 1.1; 2 | 2.5; 7 |
| C++ | 0.0; 0.0 | 4.6; 9 | 2.6; 5 † | 2.4; 7 | 3.8; 12 |
| Rust | 0.0; 0.0 | 4.4; 8 | 1.9; 3 | 1.8; 3 | 3.7; 8 |
| Python | 0.2; 0.2 | 7.2; 34 | 1.9; 10 | 1.5; 8 | 4.2; 19 |
| a `main` | 0.0; 0.0 | 4.4; 12 | 1.9; 4 | 1.8; 3 | 3.4; 9 |
| a game | 0.1; 0.2 | 3.0; 5 | 0.3; 1 | 0.2; 0 | 2.2; 6 |
| a sweep | 0.2; 0.2 | 1.3; 3 | 0.6; 2 | 0.3; 1 | none |
| an input | 0.1; 0.2 | 3.2; 6 † | 0.3; 1 | 0.4; 1 | 2.5; 9 |
| a pipeline | 0.1; 0.2 | 4.7; 13 | 0.7; 3 | 0.6; 2 | 2.9; 9 |
| cancel and resume | 2.1; 2.2 | 8.8; 28 | 1.3; 6 | 2.0; 9 | 2.9; 14 |

| Large input | Plain | Command | HTTP | Python | Java |
|---|---|---|---|---|---|
| Java | 9.3; 9.0 | 7.9; 29 | 5.0; 25 | 6.2; 25 | 8.6; 31 † |
| C | 8.8; 8.6 | 9.4; 33 | 6.1; 27 † | 3.9; 26 | 4.9; 30 |
| C++ | 3.0; 3.0 | 12.4; 67 | 5.9; 20 | 5.5; 15 | 12.9; 35 † |
| Rust | 2.3; 2.2 | 24.9; 90 † | 6.3; 31 | 3.9; 20 | 5.8; 23 |
| Python | 3.5; 3.5 | 35.0; 183 | 9.0; 65 | 8.9; 62 | 12.6; 70 † |
| a `main` | 0.6; 0.6 | 13.9; 40 | 9.1; 36 † | 8.5; 36 | 11.6; 41 |
| a game | 7.3; 6.4 | 27.1; 68 † | 12.1; 26 | 7.3; 22 | 7.3; 17 |
| a sweep | 9.0; 6.7 | 28.0; 63 † | 11.3; 34 † | 6.9; 31 | none |
| an input | 2.8; 2.5 | 13.9; 51 † | 6.8; 28 | 7.9; 26 | 13.8; 37 |
| a pipeline | 2.0; 2.0 | 11.1; 38 † | 7.7; 31 | 7.4; 23 | 9.9; 38 † |
| cancel and resume | 27.8; 26.0 | 26.5; 94 | 10.8; 69 | 14.0; 75 † | 13.1; 80 † |

| Feature | The large case |
|---|---|
| Java, C, cancel and resume | 64 tasks that mix 20 million integers, or 60 million with a cancellation after 5 s |
| C++, Rust | 64 tasks that each sort 200,000 numbers |
| Python | 32 random walks of 200,000 steps |
| a `main`, an input, a pipeline | sums over 5 million lines, about 100 MB |
| a game | Clobber on 11 by 2 squares, against a solver with a hash map |
| a sweep | 20,000 rows. The Java client has no sweeps |

**The worst gaps have no simple cause, and were left.**

- The first large Python job took 52 times the plain CPU time, and the next three about 19 times. The first client of each row probably pays for every worker's compiling, so that column is not the command's own cost.
- The program with a `main` took 60 times gcc's CPU time. Counting the same kind of input in Java took 26 s, so storing and checking 100 MB on the keepers is probably most of it. Under `quarry run` it took 11 s, and no method had a tenth of a profile's samples.

## Files as people save them

The tool `variants` wrote each sample again with other line endings, spellings and layouts. This was at cc9cdad7.

| Sample | Variants | Result |
|---|---|---|
| A sweep's table | 60 | None was misread. Ten were refused with their cause. A row of totals runs like any other row |
| A roster | 65 | None was misread. Seventeen were refused with their cause, among them `6.4E+01` machines |
| An input, read with `Inputs.lines` and `text` | 54 | The job got other lines only where the text itself was changed |
| Sources in Java, Python, C and Rust | 23 each | Only broken sources and the endings `.JAVA`, `.PY` and `.RS` were refused |

At f7edc9ff the table, the roster, the input and the sources in Java and Python were also saved with a byte order mark, as UTF-16 and as Windows-1252. Each was read right or refused.

## Other cases

- **Python's `map`** was compared with the built-in one in 42 calls. Twelve gave a wrong value with no error. At f7edc9ff nine of them are right, and three are refused with the cause. A `Counter` comes back as a dictionary.
- **Arguments and arrays** arrived unchanged or were refused: large integers, signed zeros, `float32`, and arrays of five types and layouts, also as `.npy` files.
- **The operator's** `list --all`, `alarms`, `usage`, `peers`, `members`, `lies`, `shares`, `renew`, `stop`, `lift` and `revoke` worked on the grid above, as did the HTTP routes for watching it and the page in Chromium. The command, HTTP and Python all gave the reason for a `stop`.
  `rotate` refused, because four of the 13 peers that it knew were gone.
- **A new local grid raises `net_contacts_failed` and `peer_warnings`,** because its peers dial each other before all listen. That is not mended.

Cargo folders, Fortran, f = 0 and f = 2, wiped disks, a rotation that succeeds and other platforms were not tried.
