package quarry.sim.scenarios.fleet;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import quarry.core.stealing.Workload;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.history.Report;
import quarry.sim.jobs.Books;

/**
 * Where the offered core time goes, second by second from the first job. Runs count when they end.
 * All else is sampled.
 */
final class CoreMeter {
  /** Goodput is back once it has this share of its earlier level, as the mean of a window. */
  private static final double BACK_SHARE = 0.9;

  private static final int WINDOW_S = 30;
  private static final int EARLIER_S = 60;

  /** What an honest core does that runs no step. */
  private enum Wait {
    LOADING_CODE,
    /** It has a loan, whose code or inputs are on their way. */
    FETCHING_FILES,
    /** Its peer takes no loans, as when it is far ahead of its checks. */
    HELD_BACK,
    STOPPED_BY_CAP,
    WITHOUT_WORK
  }

  /** The sums from the first job until the end of one second. */
  private record Sums(double offeredUs, Books.Totals runs, Map<Wait, Double> waitsUs) {}

  private final Grid grid;
  private final int collusion;
  private final long startMs;
  private final List<Sums> seconds = new ArrayList<>();

  CoreMeter(Grid grid, int collusion) {
    this.grid = grid;
    this.collusion = collusion;
    startMs = grid.world().nowMs();
    seconds.add(new Sums(0, grid.engine().totals(), new EnumMap<>(Wait.class)));
  }

  /** Call it after each second. */
  void tick() {
    Map<Wait, Double> waitsUs = new EnumMap<>(Wait.class);
    waitsUs.putAll(seconds.getLast().waitsUs());
    for (Host host : grid.hosts()) {
      if (host.isHonest() && host.machine().isAwake()) {
        sample(host, waitsUs);
      }
    }
    double offeredUs = 1000 * grid.offered().coreMs(startMs, grid.world().nowMs());
    seconds.add(new Sums(offeredUs, grid.engine().totals(), waitsUs));
  }

  private static void sample(Host host, Map<Wait, Double> waitsUs) {
    double coreUs = 1e6 * host.machine().speed();
    int loading = Math.min(host.slots(), host.machine().loadingSteps());
    waitsUs.merge(Wait.LOADING_CODE, loading * coreUs, Double::sum);
    int free = host.slots() - host.machine().busySteps();
    if (free > 0 && host.daemon().isShortOfTraffic()) {
      waitsUs.merge(Wait.STOPPED_BY_CAP, free * coreUs, Double::sum);
    } else if (free > 0) {
      Workload workload = host.peer().work().workload();
      int idle = Math.clamp(workload.idleSlots(), 0, free);
      waitsUs.merge(Wait.FETCHING_FILES, (free - idle) * coreUs, Double::sum);
      Wait why = workload.accepting() ? Wait.WITHOUT_WORK : Wait.HELD_BACK;
      waitsUs.merge(why, idle * coreUs, Double::sum);
    }
  }

  /**
   * First runs and checks count alike, each as its share of the f + 1 runs that a step needs, so
   * that a backlog of checks is no gain.
   */
  double goodput(long fromMs, long toMs) {
    Sums from = at(fromMs);
    Sums to = at(toMs);
    double neededUs =
        to.runs.firstUs() + to.runs.checkUs() - from.runs.firstUs() - from.runs.checkUs();
    return neededUs / (collusion + 1) / Math.max(1, to.offeredUs - from.offeredUs);
  }

  List<Double> goodputByWindow() {
    List<Double> levels = new ArrayList<>();
    for (long s = 0; s + WINDOW_S < seconds.size(); s += WINDOW_S) {
      levels.add(Report.round(goodput(1000 * s, 1000 * (s + WINDOW_S))));
    }
    return levels;
  }

  /**
   * The seconds from the end of a disturbance until goodput is back at its level of the minute
   * before it began. Empty if that does not happen under the load.
   */
  OptionalLong backAfterS(long beganMs, long endedMs) {
    double wanted = BACK_SHARE * goodput(beganMs - 1000 * EARLIER_S, beganMs);
    long lastMs = 1000L * (seconds.size() - 1);
    for (long atMs = endedMs; atMs + 1000 * WINDOW_S <= lastMs; atMs += 1000) {
      if (goodput(atMs, atMs + 1000 * WINDOW_S) >= wanted) {
        return OptionalLong.of((atMs - endedMs) / 1000);
      }
    }
    return OptionalLong.empty();
  }

  /** Of the core time that was offered. They add up to about 1. */
  Map<String, Double> shares(long fromMs, long toMs) {
    Sums from = at(fromMs);
    Sums to = at(toMs);
    Map<String, Double> us = new LinkedHashMap<>();
    us.put("first_runs", (double) (to.runs.firstUs() - from.runs.firstUs()));
    us.put("checks", (double) (to.runs.checkUs() - from.runs.checkUs()));
    us.put("extra_runs", (double) (to.runs.extraUs() - from.runs.extraUs()));
    us.put("abandoned_runs", (double) (to.runs.abandonedUs() - from.runs.abandonedUs()));
    for (Wait wait : Wait.values()) {
      us.put(
          wait.name().toLowerCase(Locale.ROOT),
          to.waitsUs.getOrDefault(wait, 0.0) - from.waitsUs.getOrDefault(wait, 0.0));
    }
    us.replaceAll((_, amount) -> Report.round(amount / (to.offeredUs - from.offeredUs)));
    return us;
  }

  private Sums at(long atMs) {
    return seconds.get(Math.clamp(atMs / 1000, 0, seconds.size() - 1));
  }
}
