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
- That the JDK's own classes could be patched in. `--patch-module` turns archives off.
