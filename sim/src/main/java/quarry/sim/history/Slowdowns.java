package quarry.sim.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import quarry.sim.history.Checker.Finished;

/**
 * A job's time, over its ideal time and half a second. The ideal is the larger of its critical path
 * and its f + 1 runs on its researcher's fair share: the cores divided among the researchers with
 * open jobs, averaged over the job's life.
 */
final class Slowdowns {
  private static final double START_MS = 500;

  private Slowdowns() {}

  static Map<Finished, Double> of(List<Finished> jobs, double cores) {
    long[] timesMs =
        jobs.stream()
            .flatMapToLong(job -> LongStream.of(job.startMs(), job.endMs()))
            .distinct()
            .sorted()
            .toArray();
    double[] dueCoreMs = new double[jobs.size()];
    for (int t = 0; t + 1 < timesMs.length; t++) {
      Map<String, List<Integer>> open = new HashMap<>();
      for (int i = 0; i < jobs.size(); i++) {
        Finished job = jobs.get(i);
        if (job.startMs() <= timesMs[t] && timesMs[t] < job.endMs()) {
          open.computeIfAbsent(job.plan().researcher(), _ -> new ArrayList<>()).add(i);
        }
      }
      double eachCoreMs = cores * (timesMs[t + 1] - timesMs[t]) / open.size();
      open.values().forEach(own -> own.forEach(i -> dueCoreMs[i] += eachCoreMs));
    }
    Map<Finished, Double> slowdowns = new LinkedHashMap<>();
    for (int i = 0; i < jobs.size(); i++) {
      Finished job = jobs.get(i);
      double tookMs = job.endMs() - job.startMs();
      double share = dueCoreMs[i] / Math.max(1, tookMs);
      double runsMs = (job.plan().collusion() + 1.0) * job.plan().cpuMs();
      double idealMs = Math.max((double) job.plan().criticalPathMs(), runsMs / share);
      slowdowns.put(job, tookMs / (idealMs + START_MS));
    }
    return slowdowns;
  }

  /** By the job's sequential CPU time. */
  static String sizeClass(Finished job) {
    long cpuS = job.plan().cpuMs() / 1000;
    return cpuS < 1
        ? "under_1_s"
        : cpuS < 10 ? "1_to_10_s" : cpuS < 1000 ? "10_to_1000_s" : "over_1000_s";
  }
}
