package quarry.sim.scenarios;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import quarry.sim.history.Mean;
import quarry.sim.history.Report;

/**
 * One scenario over many seeds, each in its own world on its own thread.
 *
 * @param totals the counts of all reports, added up
 * @param means of the figures that one seed says little about
 * @param failures for each seed that broke a promise or threw, what happened
 */
public record Sweep(
    String scenario,
    int seeds,
    Map<String, Long> totals,
    Map<String, Mean> means,
    Map<Long, String> failures) {
  private static final List<String> NOISY =
      List.of(
          "rework",
          "repeated_work",
          "goodput_while_full",
          "redone_after_convictions",
          "capped_peers");

  /** Runs {@code seeds} seeds from that of the settings on, and tells of failures as they come. */
  public static Sweep run(
      Scenario scenario, Settings first, int seeds, int threads, Consumer<String> progress) {
    Map<String, Long> totals = new ConcurrentSkipListMap<>();
    Map<Long, String> failures = new ConcurrentSkipListMap<>();
    Map<String, Map<Long, Double>> samples = new ConcurrentSkipListMap<>();
    List<Future<?>> runs = new ArrayList<>();
    try (ExecutorService pool = new ForkJoinPool(threads)) {
      for (int i = 0; i < seeds; i++) {
        long seed = first.seed() + i;
        Runnable one =
            () -> {
              String failure = runOne(scenario, first.withSeed(seed), totals, samples);
              if (!failure.isEmpty()) {
                failures.put(seed, failure);
                progress.accept("seed " + seed + ": " + failure);
              }
            };
        runs.add(pool.submit(one));
      }
    }
    // An error, such as running out of memory, must not pass for a clean seed.
    for (Future<?> run : runs) {
      if (run.state() != Future.State.SUCCESS) {
        throw new IllegalStateException("a seed could not be run", run.exceptionNow());
      }
    }
    Map<String, Mean> means = new TreeMap<>();
    samples.forEach((key, bySeed) -> means.put(key, Mean.of(bySeed.values())));
    return new Sweep(scenario.name(), seeds, new TreeMap<>(totals), means, new TreeMap<>(failures));
  }

  public boolean ok() {
    return failures.isEmpty();
  }

  private static String runOne(
      Scenario scenario,
      Settings settings,
      Map<String, Long> totals,
      Map<String, Map<Long, Double>> samples) {
    try {
      Report report = scenario.run(settings);
      Report.COUNTS.forEach(key -> totals.merge(key, (long) report.number(key), Long::sum));
      NOISY.stream()
          .filter(report.toMap()::containsKey)
          .forEach(key ->
              samples
                  .computeIfAbsent(key, _ -> new ConcurrentSkipListMap<>())
                  .put(settings.seed(), report.number(key)));
      return report.ok() ? "" : report.violations().toString();
    } catch (RuntimeException e) {
      StackTraceElement[] stack = (e.getCause() == null ? e : e.getCause()).getStackTrace();
      return e + " at " + List.of(stack).subList(0, Math.min(4, stack.length));
    }
  }
}
