# An unseeded C++ engine gave every task the same numbers

**Found by** a model tester, who compared programs with their native builds.

**Seen.** Seeding one `thread_local` engine let another repeat. A global one repeated under `--per-task`.

**Cause.** One bit stood for all engines, and draws were checked only in a job with thread-local data.

**Fix.** A task remembers the addresses of the engines that it has seeded, and every draw is checked. That also ends a search of all files for each file, which made a build quadratic.

**Test.** `one-of-two-engines.cpp` in `BoundaryTest`, and `ToolchainTest.anEngineThatIsEachTasksOwnNeedsASeed`.
