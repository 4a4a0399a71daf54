# Cheap starts

## The problem

Since [researchers were kept apart](bugs/researchers-share-a-worker.md), a peer starts a JVM for each of them. Each start took 2.6 to 3.8 core-seconds on a full grid.
`real` fell from 0.47 to 0.35, and 200 researchers on 8 peers got no result at all.

`scripts/bench-starts` gives each of several researchers a new worker, and adds up all its threads' CPU time to a first result, and 0.3 s beyond for the compilers. Figures are medians on
four cores of a 32-core AMD EPYC virtual machine. Its other cores were busy, which made everything up to half as slow again, so compare only within a table.

## The budget

`Queens 6` in 0.5.0 took 1,530 ms. A JVM that does nothing takes 57.

| Threads | ms | Mostly |
|---|---|---|
| main | 370 | boot 85; writing the agent's 40 classes 120, and installing them 16; confinement and its test 100 |
| steps | 400 | checking and rewriting two jobs, one of them the practice job |
| quick compiler | 590 | the class-file library and the loader, which ran once |
| optimising compiler | 140 | string loops, and one-line methods |

The agent adds a module, so the JVM silently did without the archive's module graph. Nothing had put a worker's own lambdas into the archive.

## What each change gained

| Change, on top of those above it | ms |
|---|---|
| 0.5.0 | 1,530 |
| an archive of its own, from the classes that a real worker lists | 1,230 |
| linked ahead of time | 1,230 |
| no practice job, and the agent's classes made at the build | 1,110 |
| the quick compiler at its usual 200 calls, not 30 | 930 |
| at 1,500 to 2,000 calls | 780 |
| the agent's classes as strings of an archived class, not a resource | 690 |
| one rewriter for all workers, with its share of 40 ms | 510 |
| undoing the first wrong guess below, which the two rows above include | 470 |
| `BigDecimal` initialised only for jobs that use it, and no Landlock rules for the JDK's licences | 405 |
| the rewriter on the workers' archive: it starts in 0.6 s and 75 MB, not 0.8 s and 122 MB | 420 |

The rows come from different minutes, and the machine got busier after the third. Linking ahead of time gained nothing while the loader hid it.
In the end it gave 460 ms against 530, for 6 MB more.

## The result

Three alternating runs of three researchers each, at a load of 75 on 32 cores. Core-seconds to a first result:

| Job | 0.5.0 | The worker | and the rewriter | The rewriter for a peer's first job |
|---|---|---|---|---|
| `Queens 6` | 2.33 to 2.36 | 0.40 to 0.43 | 0.07 to 0.08 | 0.70 to 0.73 |
| the same in C | 3.99 to 4.12 | 0.67 to 0.71 | 0.11 to 0.13 | 0.89 to 0.99 |
| with Commons Math, 2 MB | 5.02 to 5.51 | 0.69 to 0.73 | 0.85 to 0.90 | 1.76 to 2.02 |
| with fastutil's core, 6.6 MB | 5.41 to 5.59 | 0.50 to 0.55 | 0.75 to 0.88 | 2.12 to 2.21 |

With seven researchers the rewriter's share of `Queens` is 0.05. In the next 4 s of steps a worker compiles for 0.08 s, where it took 0.40. It is resident in 77 MB, 39 of them private, against 140 and 59.

Thirty researchers sent 60 small jobs in a minute to 8 peers, all on four cores, once each. In 0.5.0 none had ended after 118 s, and the workers had used 329 s. With the changes down to the rewriter all ended,
and 215 workers used 163 s. With few starts as well, 90 workers used 65 s, and the median small job took 0.9 s.

## What it costs elsewhere

- **Job code.** Six of `real`'s jobs in one worker, four times each way, took 10.5 to 11.3 s in all with the late quick compiler, 10.6 to 11.5 s with the usual one and 10.8 to 11.0 s with the early one.
  `Fib` and `Uts`, whose tasks are tiny, showed no difference beyond the noise of a tenth, with either archive.
- **A step's round trip** takes about 1 ms instead of 0.4 in a worker's first few hundred steps, and then the same.
- **A dedicated peer's first job** no longer finds a worker that has practised. The rewriter still practises as it starts.
- **An idle peer** that keeps a worker also keeps the rewriter: 150 MB resident for both, against 140.
- **A build** has 33 MB more. `quarry run Fib` fell from 1.6 to 0.9 core-seconds.

## What is left

| ms | For | Why it stays |
|---|---|---|
| 85 | the JVM's boot, with 3,300 linked classes | |
| 35 | installing the agent's classes | no archive may hold a changed class |
| 90 | one native call's method handles, with their compiling | the JDK archives none that are made outside `invokedynamic` |
| 65 | opening the jar of 17,000 entries, with its compiling | the confinement's test starts a program, which has the JDK look for a logger on the class path. A small second jar would need its own place in kept releases |
| 60 | that test, protobuf, and the first step | |

The archives for Windows, for other machines and the portable one have no class archive, so a worker takes 0.9 to 1.0 s there. A peer could write its own, which was not tried.
The rehearsal has no WebAssembly, which would need a compiler, so those classes come from the jar. The optimising compiler takes 0.8 s for 8 s of `real`'s steps, two thirds of it for the engine.

## The rewriter

| Option | Verdict |
|---|---|
| The submitter sends rewritten classes | No: the rewrite is the first layer of the sandbox |
| The peer rewrites | No: it holds the keys |
| One worker passes its classes to the next | No: it may be broken into |
| **A confined process that loads no job's class** | Chosen. It is Java that reads bytes, apart from zlib |

It only saves time. Any failure, a refusal too, ends it, and so does a jar that takes 20 s or fills its heap. Each waiting worker then rewrites for itself, so a refusal is always the worker's own,
and no jar leaves anything behind for the next. Jars are rewritten side by side, so none waits behind a hostile one.
Each round of a load now parses its classes afresh, since two rounds may run in different processes.

Java's serialisation went from the [cache of `run`](starting-hot.md), with its filter: both now use one plain format.

## Wrong guesses

- That writing a stub for a few dozen native calls was waste. Without it (`DowncallLinker.USE_SPEC=false`) the JDK spins more method handles: 500 ms against 430.
- That moving the agent's classes and the test's socket off the class path would keep the jar closed. It was the logger that opened it next.
- That reflection on `Unsafe` was worth replacing. Method handles took 14 ms against 24.

`--patch-module` was not tried in place of the agent, since the JDK then does without any archive.
