# A trial of 0.6.0 as a user

A model that wrote none of the release tried its changed rules on real processes. The inputs were new, and written from the manual and the authors' lists of changes.

## Method

- **35 Java jobs and 31 in C, C++ and Rust** ran under `quarry run`. Each was compared with plain Java, gcc, g++ or rustc, or with a value worked out from its source. Where the two differed, it also ran on 0.5.0.
- **22 tables, 2 rosters and 30 Python calls** went to a grid of three peers. NumPy wrote its own tables and arrays. The tables of Excel, R and pandas were typed in their formats, and not saved by those programs.
- **Three researchers submitted for 150 s to eight peers,** two in Java with new code each time, and one in C. Four times over, all rewriters were killed, then three workers, then a peer, which came back after 25 s. Sums were checked against a closed formula.

The machine's load was 30 to 85 on 32 cores, so no time here says anything about speed. Most runs were at 0b9d0b70's code, and the grid of eight at a build just before eaf705ec. Fixes that landed later were not tried under faults.

## Silent wrong values

0.5.0 gave a wrong value for each of these too, except the first, which it refused.

| Program | Gives | Now |
|---|---|---|
| The root forwards to a task that fills a `_Thread_local` table for its children | zeros | Open. The manual warns of it. [A stricter rule](frozen-globals.md) would refuse recursive tasks with scratch data |
| `if (r == null) r = new Random(7)` on a `@PerTask` field | the same numbers in each task | Fails at the line since 914274b7 |
| A marked generator class whose method is called `next` | the same | Open |
| A constant seed behind a flag that is `@PerTask` or `thread_local` | the same | Open. The manual says so for C |
| A total in an `int_fast32_t` | wraps at 32 bits | Open, and in the manual |
| A minimum of 64-bit numbers that starts from `LONG_MAX` | 2147483647 | Open, and in the manual |
| `n * (n - 1) / 2` in `size_t` | wraps | A stated limit |

Counting `int_fast32_t` as a `long` was tried. It caught a conversion but not `sum += i`, so it was taken out: half a check would be a false promise.

## Refusals and messages

| Input | What happened | Now |
|---|---|---|
| `numpy.savetxt` with a header, which begins with `# ` | "no column for x" | Read |
| French thousands, as in `1 234,5` | "must be a number" | Read |
| pandas' empty cell and R's `NA`, for a real | "must be a number" | The refusal says to write `NaN`, and how |
| A C folder with other programs in a subfolder, as CMake leaves them | a duplicate symbol in two temporary files | The refusal lists the sources, and says what to move |
| A compiled jar in the cache that is cut short | "the jar is damaged" | A miss since 2f1db7d2 |
| A marked tokenizer with a method `nextInt` | refused as a generator | Runs since 914274b7 |
| A marked generator that is made on first use from the task's own seed | ran in 0.5.0 | Refused since 914274b7, with advice that it seems to follow already |
| `engine = std::mt19937(seed)` on a `thread_local` engine | ran in 0.5.0 | Refused, with advice to call `seed` |
| A Cargo folder with `main.rs` and no `lib.rs` | Cargo's "no library targets" | Unchanged |

A function's `static const` map, Rust's `OnceLock`, a hash that wraps in an `unsigned long`, and a comparator that reads identity codes were right in 0.5.0 and are refused now. The changelog has a step for each.

## What held

- Searches whose tasks write their own arrays were right, also in a second run and on a grid. No attempt hid a broken rule.
- Fifteen arrays and `.npy` files of several types, orders and layouts agreed with NumPy. `map` paired its iterables. Hidden files stayed out, and either spelling of an accent found its file.
- A sweep read its own output, and an interrupted rerun left the earlier output as it was. Totals in English, German and French stayed out of rosters, and three spellings of a campus were one.
- `verify` failed with no key, with another key and for a cut file, and passed after `rotate`. A revoked member was turned away before and after it, and their finished result stayed.
- Under the kills, all 34 saved jobs were right. They were the same with two peers down, and each researcher's list had them all. While a peer was down, submissions were told "busy", as eight keepers need eight members.
- With seven rewriters frozen, three new jobs were right after 22 to 24 s.

Exit status 4, for convicted members, was not tried.

## The earlier study's cases

| Verdict | Cases |
|---|---|
| right | `refused`, `store`, `undo`, `verify`, `list`, `zeros` |
| stopped, with a reason | `ignored`, `twin`, `draws`, `counter`, `part`, `statics`, `structs`, `later`, `rand`, `long`, `cargo`, `nul`, `title`, `rotate` |
| still shows, by a stated meaning | `texts`, `tie`, `thousands`, `columns` |
| the script cannot tell | `hidden`: `run` now first prints a note on the ignored write |
| still shows | `wide`, whose step waits for 61 MB of small values |

`wide` had no end in 240 s at first. After hashing was made cheaper (5456fb38), it failed with the stated limit of 47 MiB. 0.5.0 gave its value in one run just after that, at a lower load.
