package quarry.lab.records;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quarry.sim.history.Checker;
import quarry.sim.history.History;
import quarry.sim.history.Report;

/** Sets each job that had the grid to itself against its target. */
final class Alone {
  private static final double ALLOWANCE = 1.25;
  private static final double START_MS = 1000;

  private Alone() {}

  static void addTo(Report report, List<Checker.Finished> jobs, int cores) {
    double worst = 0;
    for (Checker.Finished job : jobs) {
      History.Plan plan = job.plan();
      // No result is certified before a check of its last step, for which the longest stands in.
      double spanMs = plan.criticalPathMs() + (plan.collusion() > 0 ? plan.longestTaskMs() : 0);
      double runsMs = (plan.collusion() + 1.0) * plan.cpuMs();
      double targetMs = ALLOWANCE * (runsMs / cores + spanMs) + START_MS;
      long tookMs = job.endMs() - job.startMs();
      Map<String, Double> row = new LinkedHashMap<>();
      row.put("cpu_s", plan.cpuMs() / 1000.0);
      row.put("span_s", spanMs / 1000);
      row.put("took_s", tookMs / 1000.0);
      row.put("target_s", Math.round(targetMs) / 1000.0);
      row.put("over_target", Math.round(100 * tookMs / targetMs) / 100.0);
      report.put(plan.name(), row);
      worst = Math.max(worst, tookMs / targetMs);
    }
    report.put("worst_over_target", worst);
  }
}
