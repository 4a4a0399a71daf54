# A trial of Python jobs, programs and games

A model that wrote none of the code tried these features on real processes. It wrote new inputs from the manual. For `client.map` it also read the client's source, to choose cases.
The machine's load was 60 to 110, most of it on the trial's 16 cores, so no time here says anything about speed.

## Method

| Part | Commit | Inputs | Compared with |
|---|---|---|---|
| Python jobs | e44ff299 | 48 files under `quarry run`, and a sweep of a folder with inputs | CPython 3.11 with NumPy 1.24, through the client's own `quarry.tasks` |
| `client.map` | e44ff299 | 35 cases on three peers | the built-in `map`, with NumPy 2.4 |
| Programs and C jobs | 402c53ca; the sweep at e44ff299 | four programs with files and `--stdin`, a sweep, and a job in four variants | gcc, g++ and rustc |
| Searches | 4d1899f9 | a game, the same with passes, a flow shop and a count of the 15-puzzle's walks, on eight peers. Every 20 to 60 s two peers were killed or frozen | plain Java solvers and `quarry run` |
| Promises | 75c7fa68 | see [below](#the-promises-under-faults) | closed formulas, and the audit's own answers |

## A right job failed, and honest members were convicted

A wide `SharedTask` recursion, in which a few `BigInteger` values take over 64 bytes, ended as `unrepeatable`. The grid had no liar, and convicted two members.
Five more runs of that size ended with the right value, but one first stood still for a minute and had a recall.

The disputed step was one merged run, on which five members gave one answer and two another. The trial guessed that a given-up run had lost its cut, which was wrong.
The proof's hashes showed that the two had kept a level that was too short. By a reading of the code, a cancellation can end the search for a level early, and that can also give a wrong value. f7114669 mends that. Four runs at f6a99e04, during which two peers were frozen and two killed, were right and had no dispute.

## Silent wrong values

| Where | Program | Gives |
|---|---|---|
| `client.map` | The script sets a class's attribute to an array, a NumPy number or a function, or sets one whose name begins with `_`, or replaces a method | the value in the class's source |
| | A class's body, or a method's default, reads a global that changes later | the later value |
| | The script sets `params.RATE = 3` in a module of its own, or the precision of `decimal` | the value before that |
| | `globals().get(name)`, or `__subclasses__()` | nothing found |
| | An argument that is an array of `np.longdouble` | 0.0 for 1.5 |
| | `np.uint8(200) + 100`, with NumPy 2 in the client | 300 for 44 |
| Python tasks | Several tasks get one seeded generator as an argument, or from `functools.cache` | the same numbers in each |
| | A global object is an argument, and the task looks it up in a global dictionary or tests it with `is` | not found, as it is a copy |
| | `main` sets a `ContextVar`, a `per_task` table or a cached dictionary for its tasks | the value before that |
| | A task updates a global `hashlib` object | the same digest in each |
| | `f(i) == 3` with no `await` | `False` |
| | `astype` of a real that the integer cannot hold | 0 where x86 gives 255 |
| C++ | `std::default_random_engine` | other numbers than with g++ |
| C jobs | A task fills a `thread_local` table and gives none, and a continuation reads it | zeros |

The manual already said that arguments are copies, that modules are imported anew, and that changes to a cache end with the task.
A product of two `size_t` values and Rust's `as usize` wrapped at 32 bits, as it also says.

## Right programs that failed, and unclear messages

- Under `client.map`, `a.sum()`, `a.mean()` and `datetime.strptime` failed with `KeyError: '__builtins__'`.
- `functools.singledispatch` in a script, and an `np.matrix` as an argument, failed with messages that did not name them.
- A `cached_property` of a global, and a read of a global `defaultdict`, count as changes.
- A recursion 5,000 deep through `functools.cache` crashed the interpreter, with no line.
- `import sqlite3` failed with "A job has the standard library".
- `#include <bits/stdc++.h>` was refused with advice to install clang. Renaming a folder failed a program, which the manual did not say.
- Two games in which a fifteenth and a quarter of the positions throw did not end in 100 s under `quarry run`, nor in four minutes on the grid. Two plain alpha-beta searches found in 30 s and in 4 s that they must fail.

## What was mended

The cases ran again at f6a99e04.

- **Right now:** a script's class attributes, methods, module data and `decimal` precision, `a.sum()`, a global object as an argument, `default_random_engine` and `bits/stdc++.h`.
- **Refused with a clear message:** `np.longdouble`, one generator for two calls, a changed `hashlib` object, and `==` on a call.
- **Still silent, and in the manual:** cached generators, set-ups through a `ContextVar`, `per_task` or a cache, `globals()`, `__subclasses__()`, NumPy 2's promotion, `astype`, and the `thread_local` table.
- **Unchanged:** the messages for `singledispatch` and `np.matrix`. The deep recursion, `sqlite3` and the two slow games were not tried again.

## What passed

- Every other search that ended gave the plain solver's value or failure, with the path of `quarry run`. That covers `bestMove`, scores in thousands, cycles, rare failing positions and ties.
- Python caught changes to globals, class attributes, default arguments, iterators, arrays and closures, and draws from unseeded generators. Large integers, exceptions, tail calls, seeded generators and linear algebra were right.
- A C program's appends, seeks, renames, truncations and unclosed files equalled gcc's. So did sweeps, `replay --row` and `--with` in Python and C, and totals in `int_fast32_t`.

The first two searches, at 402c53ca, were too large for the starved cores. They were cancelled after six minutes, and the later ones made smaller, with rarer faults.

## The promises under faults

There were two records, made at once on the same cores.

**`python3 -m audit.promises --seed 4711 strike sleepers blackout` failed,** with ten violations of its time limits. It was not run again. It saved 447 jobs in 11,347 calls, and its judge noticed all 51 planted violations.

**Three researchers** submitted jobs in Java, Python and C, with inputs of up to 20 MB, to nine peers for four minutes. Five pairs of peers were killed and restarted, one peer with an empty disk, and two pairs were frozen.
Of 25 submissions 19 were saved, and 6 got "busy". Then all nine peers got `quarry pause 8s` during one long task, which gave the right value and counted no rework.

| Promise | The audit | The three researchers |
|---|---|---|
| A saved job reaches a result | All 447 ended. **One missed the limit** of 240 s after two losses, and ended right after 334 s | All 19 ended. Three in Python outlasted the 150 s that the last read waited, and were right when read again |
| The result is that of a sequential run | held | held for all 17 values |
| A job has one end | held, with 62 cancelled | held, with 2 cancelled |
| A saved job is never denied | held | held, and all were listed |
| Nothing is dropped silently | held, but **nine answers took over 10 s** | no job appeared after "busy". A command took up to 25 s, with its compiling and upload |

The cores were full, which probably explains the late answers and the late job. The trial did not show that, so the check must be repeated on quiet cores.
The same line ran again at 0e71fd51, at a load of about 30 in place of 100, and passed: 218 jobs were saved and ended, with no violation. That does not prove the first run's cause.
Neither record judges the 2 s in which an idle peer finds work, outcomes that are not final, changes of the charter, liars, partitions, the retention or lost unsynced writes.

The trial did not try notebooks, Fortran, Cargo folders, f = 0 in searches, or `replay --row` in Java.
