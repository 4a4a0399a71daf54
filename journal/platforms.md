# Six platforms from one Linux machine

Students' laptops run Windows and macOS. There was an archive only for the machine that built it, a worker was confined only on Linux, and only Linux
handed over before a sleep. We had Linux on x86-64, QEMU, and Wine 10 with JDK 24. So most of this is code that we could not run on its real system,
and the main question was how it should fail.

## Confinement that may be wrong

It can be wrong in two ways: it denies nothing, or it denies so much that the JVM breaks.

**It may deny nothing.** Wine accepts a job object, a policy against children and low integrity, and enforces none. A report of what was accepted would
have been false on the first system that we tried. So a worker tries four acts before it confines itself and again after: reading and writing a scratch
file beside the peer's keys, connecting to a loopback socket of its own, and starting `java -fullversion`. Only what worked before and fails after is
called denied. Trying only afterwards would count a full disk or a missing loopback as confinement. The peer makes the file, since a confined worker could not delete it.

This adds about 0.1 s to a worker's start: medians of seven alternating starts were 0.37 s against 0.47 s, and 0.40 s against 0.51 s, on a busy machine.
Memory did not grow. One more descriptor stays open, the JDK's half of a socket pair whose other half is closed.

**It may break the JVM.**

| Option | Verdict |
|---|---|
| Leave it off until someone has run it | nobody would turn it on |
| Drop it when workers keep dying | a job could then free itself by killing workers |
| A trial JVM at each start of a peer | one more JVM, and its result may not hold for a later worker |
| The worker runs its practice job before its first message, and one that ends or hangs before that is started again unconfined | chosen: no job's code has reached it by then |

Each start tries confinement first, and Linux never falls back. A machine so loaded that a worker takes two minutes to start also gets an unconfined one,
which `doctor` shows. A fault that only a later job meets is not covered. The process that starts a job submitted over HTTP has no second start, so on
those two systems it stays unconfined.

On Windows a running process can give up writing and children, but not reading or the network. Those need an AppContainer, with our own `CreateProcess`,
pipes and access lists. Wine has none, so we did not write it blind.

## Sleep

Both systems warn of a sleep by calling back into the process, and a wrong signature there is a crash that Java cannot catch. On Linux a child already
held the sleep up and printed the warning, so the others got a child too, at the price of a small JVM. Under Wine it registers and ends when closed, and its
callback prints the warning when called from native code. Wine never sleeps.

## Archives

A JDK's `java.base.jmod` names its platform, and the runtime, flags and native libraries now follow from that. Huge pages mattered most, as
that flag stops any JVM but Linux's. Only the target's own JVM can make a class archive, so a cross-built archive has none. The portable archive
takes JDK 25 and no later one, as the feature release is part of the runtime's name.

## Files that Windows will not delete

- **Conscrypt** left a 2 MB library in the temporary folder at each start. We guessed that a copy beside the jar would do, as it does for Netty. Its loader
  tries the jar first, so the build now takes its libraries out of the jar.
- **The build's rehearsal** deleted its folder under open databases. The script now does that afterwards. The step before it rewrote the jar that it ran from, and now runs from a copy.
- **Payloads.** We expected no trouble, as NIO opens files with delete sharing, and renaming and deleting under a reader did work under Wine. But the deleted
  name stayed taken until the reader closed it, so saving the same payload again gave `AccessDeniedException`. A file is now renamed before it is deleted.
- **A peer lets go of its lock before its processes end,** so deleting the service's files or a release now waits up to five seconds. We found this by reading, and have not seen it.

## The mixed grid

Five jobs, which an ARM peer and a Windows peer both had to run, gave x86's results: Queens, Integrate, every case of `pure.java.txt`, `integrate.c` as a
`.wasm` file, and Diamond with 8 MB of primes. A run takes about six minutes on three cores. The first run failed when one of three keepers, probably the cold emulated one, missed the
10 s for saving a job, so the script now makes the retry that the command names.

Before the release, the script's first job never ended. `Runtimes` had moved to a module that the patch for JDK 24 did not search, so the Windows peer lacked `java-25.4`, and said so. The run below used a copy that searches every module.
No job had aimed at `Math.pow`, which had gained a path, so two were added to that copy: one that hashes the bits of `Math`, and the `floats` of `model.c`. All seven agreed at 24bc86e38, in 15 minutes on two cores that also ran other work.

At that commit, sixteen jobs also went through `SequentialRun` on x86-64 and on the ARM archive under QEMU, with the same outcomes, fuel, tasks and steps. Six were in Java, nine in C and one in Rust.
They included three million powers, NaNs, traps and recursion to the limit. `scripts/test-archive` passed for the archive for Linux on x86-64 and for the portable one.
