package quarry.sim.scenarios.fleet;

import static java.util.stream.Collectors.averagingDouble;
import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import quarry.model.Hash;
import quarry.sim.history.History;
import quarry.sim.history.Report;
import quarry.sim.scenarios.fleet.FleetOptions.Ingredient;

/** How a fleet's jobs fared, simulated or real: when the last ended, and who got their share. */
public final class JobFates {
  private static final long NEVER = Long.MAX_VALUE;

  /** A job that is open for less time in the full grid is mostly start and tail. */
  private static final long JUDGED_FROM_MS = 60_000;

  /** A saved job. Its times count from the first job's. */
  private record Life(History.Plan plan, Hash id, long savedMs, long endMs) {
    boolean isOpenAt(long atMs) {
      return savedMs <= atMs && atMs < endMs;
    }

    /** A plan's name begins with it. */
    String shape() {
      return plan.name().split("[- ]", 2)[0];
    }
  }

  /** What one job was due while the grid was full. */
  private static final class Due {
    long openMs;
    double coreMs;
  }

  private final FleetOptions options;
  private final long zeroMs;
  private final int plans;
  private final List<Life> lives = new ArrayList<>();

  /** The first job was due at {@code zeroMs}, by the history's clock. */
  public JobFates(FleetOptions options, History history, long zeroMs) {
    this.options = options;
    this.zeroMs = zeroMs;
    plans = history.plans().size();
    Map<String, Long> endsMs = new HashMap<>();
    history.sightings().stream()
        .filter(sighting -> sighting.state().isFinal())
        .forEach(end -> endsMs.merge(end.id(), end.answeredMs() - zeroMs, Math::min));
    Map<String, History.Attempt> saves = new HashMap<>();
    history.attempts().stream()
        .filter(attempt -> attempt.reply() == History.Reply.SAVED)
        .forEach(attempt -> saves.putIfAbsent(attempt.plan(), attempt));
    for (History.Plan plan : history.plans()) {
      History.Attempt save = saves.get(plan.name());
      if (save != null) {
        String id = Objects.requireNonNull(save.id());
        long endMs = endsMs.getOrDefault(id, NEVER);
        lives.add(new Life(plan, Hash.fromHex(id), save.answeredMs() - zeroMs, endMs));
      }
    }
  }

  /**
   * Adds the drain and the shares.
   *
   * @param offered by the history's clock
   * @param gotCoreMs the time of a job's runs that ended while the grid was full, at speed 1
   */
  public void addTo(Report report, Report.Capacity offered, ToDoubleFunction<Hash> gotCoreMs) {
    if (options.has(Ingredient.DRAIN)) {
      long unfinished = plans - lives.stream().filter(life -> life.endMs() != NEVER).count();
      long lastMs = lives.stream().mapToLong(Life::endMs).max().orElse(0);
      Object drainS =
          unfinished > 0 ? "never" : (Object) (Math.max(0, lastMs - options.lengthMs()) / 1000.0);
      report.put("unfinished", unfinished).put("drain_s", drainS);
    }
    addShares(report, offered, gotCoreMs);
  }

  void addShares(Report report, Report.Capacity offered, ToDoubleFunction<Hash> gotCoreMs) {
    long leastMs = Math.min(JUDGED_FROM_MS, (options.lengthMs() - options.fullFromMs()) / 2);
    Map<Life, Double> overShare = new HashMap<>();
    dues(offered)
        .forEach((life, due) -> {
          if (due.openMs >= leastMs) {
            overShare.put(life, gotCoreMs.applyAsDouble(life.id()) / due.coreMs);
          }
        });
    overShare.values().stream()
        .min(Double::compare)
        .ifPresent(least -> report.put("poorest_job_over_share", least));
    report.put(
        "job_over_share_by_shape",
        overShare.entrySet().stream()
            .collect(
                groupingBy(
                    it -> it.getKey().shape(),
                    TreeMap::new,
                    collectingAndThen(averagingDouble(Map.Entry::getValue), Report::round))));
  }

  /** In each second, the offered cores are due in equal parts to the open jobs that are large. */
  private Map<Life, Due> dues(Report.Capacity offered) {
    List<Life> large = lives.stream().filter(it -> it.plan().cpuMs() > Research.SMALL_MS).toList();
    Map<Life, Due> dues = new HashMap<>();
    for (long atMs = options.fullFromMs(); atMs < options.lengthMs(); atMs += 1000) {
      long nowMs = atMs;
      List<Life> open = large.stream().filter(life -> life.isOpenAt(nowMs)).toList();
      double coreMs = offered.coreMs(zeroMs + atMs, zeroMs + atMs + 1000);
      for (Life life : open) {
        Due due = dues.computeIfAbsent(life, _ -> new Due());
        due.openMs += 1000;
        due.coreMs += coreMs / open.size();
      }
    }
    return dues;
  }
}
