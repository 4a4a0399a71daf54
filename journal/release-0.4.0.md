# Trying the archive of 0.4.0

A model that wrote none of the code built the archive at `5e2712130`, unpacked it elsewhere, and used it as a researcher would. It saw no wrong value and no lost job. Each case ran once, unless it says otherwise.

## First drafts, under `quarry run`

| Case | Result |
|---|---|
| A tree of plain objects with parents, a shared child and a hidden field | kept its identities. A change to it failed, as an `Attempt` |
| Gzip, `Scanner`, dates, streams in memory, system properties | ran |
| Commons CSV, JGraphT, Commons RNG, Sat4j | right. Sat4j needs `--still-clock`, as its failure says |
| Ten forbidden calls in two methods | all named in one run |
| Four writes to static data, two of them plain assignments | **only the first is named** |
| Two drafts of a cubature with a static counter | **both fail** at the counter, and say what to do. One was expected to give a value. Its plain `Box` does travel. With `@PerTask` it had not ended when it was stopped, within 30 s on overloaded cores |
| Domineering with a static table | fails, and names `@PerTask` and `Minimax`. Right with the former |
| `Math.pow` on 51,816 pairs: exponents from -19 to 19.5, both signs, near overflow and underflow | all within one ulp of `StrictMath`, and the same on the grid. Of 12,674 whole powers, 124 were not the nearest double |

## The main job

Twelve peers of two slots shared seven cores with the clients, the sequential runs and a build, so the times say little. A random pair was killed and restarted 41 times, with its disks.
One peer was the lab's, built at `c5982c8d9`, since the archive has no liar. It was given seven kinds of lie in turn, and counted 552 lies.

All 15 Java examples, both in C and the one in Rust gave their sequential or known values. So did eleven jobs written as a researcher would, several at reduced sizes.

- **Eight of the first 30 submissions got no answer, and one was busy,** after 10 to 19 s. All came in the grid's first minute or so, when restarting a pair took about 30 s. `--retry` settled the eight some minutes later, after two to six tries. The busy one was submitted again.
- **The wavefront of slots fails as written,** here and under `run`, though 0.3.0 runs it. It writes to part of a slot's value. With the changelog's `clone()` it is right.

## The newest code

| Case | Kills | Result |
|---|---|---|
| Parts of a job of 200 whose last fails | yes | 199 right parts, also 45 s later. Python got as many |
| Parts of a running job, then cancelled | yes | 0, 12, 29 and 34 right parts, and still 34 later |
| `map` of 700 rows, cancelled and resumed | yes | all right |
| A tree and rounds of 1 MB values, cancelled and resumed | yes | right |
| A sweep of 800 rows, twice | yes | **no output.** One got no answer. The other was saved and cancelled, but its command's reply was not recorded |
| Four uploads of 40 MB at once | yes | **three got no answer,** after 25 to 32 s. The fourth was right, as were the two with IDs after `--retry` without kills |
| The same uploads with new data | no | all right in 26 s |
| A sweep of 800 rows, cancelled | no | 49 right rows, and 751 `not finished`. The same command then gave all 800 |
| 10,000 quick rows, with semicolons, a byte order mark, formulas, quotes and line breaks | no | all right in 14.1 s |
| `any` with a true task after five endless ones; after two that also hold 300 MB | no | true in 14 s; 11 s |

`./quarry demo` in a fresh clone caught its liar and gave 14772512.

## Not tried

A million rows, a bad row's refusal, parts from Java and the page, the other sixteen libraries, k-means and the sharded input, tasks that fit no worker, and wiped disks.
