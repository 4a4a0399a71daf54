# A `./check` that a newcomer can wait for

**Problem.** `./check` took about 120 minutes of CPU, and 18.5 minutes in Maven alone on 32 cores. The target was 20 minutes of CPU, with every sweep kept for CI.

## Which tests are quick

Of 1,423 test methods, the 382 that took over a second had 95% of the time.

| Option | Verdict |
|---|---|
| Fewer seeds in each sweep | Every sweep gets a switch, and a fault test then has two strengths. It does nothing for tests on real processes. Not built |
| A tag on each slow test | It edits well over a hundred files, and nobody removes a tag when a test gets quicker. Not built |
| **One list, written from the last run's reports** | No test changes. A name that has gone stale only makes that test run |

| `./check` in a fresh clone, on a busy machine, one run each | Cores | CPU | Wall |
|---|---|---|---|
| leaving out methods of over 2 s | 2 | 22.2 min | 16.2 min |
| over 1 s, on a commit with new tests that the list did not know | 8 | 23.6 min | 9.0 min |
| **the same, after adding what took over 2 s in that run** | 8 | 15.8 min | 6.8 min |

The second row is the list's weakness: nine new sweeps took seven minutes. `scripts/list-slow-tests` must be run now and then.
The price is that the quick check leaves out nearly all fault tests on real processes, and the large corpora of the sandbox.

## `--all`

- Maven starts a module only when those that it uses have passed their tests, so `runtime`, `peer`, `cli` and `lab` ran in a row: 6.8, 4.8, 4.3 and 2.3 minutes. Everything is now compiled first,
  and three groups of modules are tested side by side. That should take about 11 minutes. It was not timed.
- The simulator's tests ran in five JVMs of two threads, and each [compiled the same code](faster-simulator.md#one-thread). They now run in one.
  With a plain `mvn test` at low priority on a full machine, two runs took 18.7 and 9.6 minutes against 16.6 before, so the load hides any gain.
