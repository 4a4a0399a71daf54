# Runs passed although promises were broken

**How it showed.** Thousands of `chaos` seeds passed on a build with dozens of known bugs. By reading the judges:

- A real peer logs an exception in a handler as `peer_bugs` and goes on. Neither the lab nor the command's tests looked at that, and the
  tests that did look saw only the last 256 events. A peer that stopped unasked was a note in the lab's report.
- In the simulator a shunned honest member was a figure, from a sample of 20 peers, and failed only `liars` and `bloc`.
- `chaos` passed with a job that was never saved.
- No simulated client fetched a result's bytes. In the lab and the simulator, no answer at the last reading was accepted.

**Fix.** Each of these is a violation. `LastReading` reads every ended job again with all its payloads, and the lab does the same, for
failures too. `GridJudge` ends the command's tests: it reads each job that they saved, and each peer's log.

**What it found.** A peer with a damaged database logged the failed read as `peer_bugs`, which tells its operator to report a bug. That is
`disk_reads_failed`; `TroubleTest` shows it.

**Tests.** The controls in `ChaosTest` whose names begin with `theCheckerSees`, and `MergerTest.aSwallowedExceptionBreaksTheRun`.

**Left out.** The `retention` drill makes no last reading, since it waits until its results have expired.
