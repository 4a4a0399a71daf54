# Starting hot

**The problem.** `quarry run` of a job with a library took seconds every time, and any command a third of a second before it did anything.

**Causes, from profiles.** Loading was over 85% of such a run, and most of that was checking and rewriting. It was done twice: once to make the root task, and once to run.
A command's start went largely to picocli, whose classes are compiled for Java 5. The JVM's class archive leaves such classes out, so each command inflated, parsed and verified them.

Medians of five interleaved runs on two cores of a busy machine, in seconds, against the commit before:

| Command | Before | After | By |
|---|---|---|---|
| `status --version`, the least that a command does | 0.29 | 0.22 | giving picocli's classes stack maps at the build |
| the same | 0.22 | 0.19 | mapping the archive at a fixed address, as peers already did |
| `--version` | 0.46 | 0.21 | the first of those, and not reading 31 commands' annotations |
| `run` with Commons Math, the first time; later | 3.5; 3.5 | 2.8; 1.0 | keeping the rewritten classes |
| `run` with Guava, the first time; later | 2.4; 2.4 | 2.0; 0.8 | the same |
| `run Fib`, the first time; later | 0.61; 0.61 | 0.63; 0.51 | writing the file costs what the second rewriting did |

## What is kept

Rewriting follows from the jar and from the library classes whose initialisers have failed so far. `Rewritten` holds its result and all that the codec learns from the code. Initialisers still run each time, in the same rounds, so fuel and refusals cannot differ.

| Option | Verdict |
|---|---|
| Run the job on the classes that made its root task | saves only the second load, and a grid never does that |
| Keep the files as protobuf | its strings are UTF-8, and a literal with a lone surrogate would change. Java's serialisation keeps those |
| Let workers keep them too | **no.** A worker runs strangers' code and has no files. One that was broken into could spoil other jobs' classes beyond its own life. It keeps them in memory, and crews make its loads few |

## What failed

The JDK's ahead-of-time cache crashed the JVM that wrote it, as [it had before](launcher.md). With picocli's classes raised it no longer does. Trained on one command, it took 0.18 s where a class archive took 0.22.
Trained on all that commands and peers do, it took 0.34 s. A cache for each command was not worth 40 ms.
