package quarry.lab.records;

import java.util.HashMap;
import java.util.Map;
import quarry.sim.history.Report;

/** Sorts the CPU time of all runs of steps into first runs, checks and repeats. */
final class StepTally {
  private static final class Counts {
    int hosted;
    int checked;
  }

  /** In a job of 50 ms leaves, no step that only spawns or joins takes this long. */
  private static final long LEAF_US = 20_000;

  private final int collusion;
  private final Map<Long, Counts> steps = new HashMap<>();
  private long runs;
  private long leaves;
  private long wallUs;
  private long firstUs;
  private long checkUs;
  private long repeatedUs;
  private long abandonedUs;

  StepTally(int collusion) {
    this.collusion = collusion;
  }

  /** Runs come in order of time. */
  void add(Entry.Run run) {
    if (!run.finished()) {
      abandonedUs += run.cpuUs();
      return;
    }
    runs++;
    wallUs += run.wallUs();
    Counts counts = steps.computeIfAbsent(run.step().task(), _ -> new Counts());
    if (run.step().hosted() && counts.hosted++ == 0) {
      firstUs += run.cpuUs();
      leaves += run.cpuUs() >= LEAF_US ? 1 : 0;
    } else if (run.step().hosted() || (++counts.checked > collusion && counts.hosted > 1)) {
      repeatedUs += run.cpuUs();
    } else {
      checkUs += run.cpuUs();
    }
  }

  /** The CPU time of all checks, in units of what a leaf cost its host, with the steps above it. */
  double checksInLeaves() {
    return (double) checkUs * leaves / Math.max(1, firstUs);
  }

  double runsPerStep() {
    return runs / Math.max(1.0, steps.size());
  }

  void addTo(Report report) {
    double neededUs = Math.max(1, firstUs + checkUs);
    report
        .put("check_cost", (double) checkUs / Math.max(1, firstUs))
        .put("abandoned", abandonedUs / neededUs)
        .put("runs_per_step", runsPerStep())
        .put("steps", steps.size())
        .put("first_runs_cpu_s", firstUs / 1e6)
        .put("step_wall_over_cpu", wallUs / (neededUs + repeatedUs));
  }
}
