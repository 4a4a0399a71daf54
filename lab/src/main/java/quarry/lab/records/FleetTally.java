package quarry.lab.records;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import quarry.core.transport.DefaultCaps;
import quarry.core.transport.LinkRules;
import quarry.lab.script.Script;
import quarry.sim.history.History;
import quarry.sim.history.Report;
import quarry.sim.history.Spread;
import quarry.sim.scenarios.fleet.FleetOptions;
import quarry.sim.scenarios.fleet.JobFates;
import quarry.sim.scenarios.fleet.Role;

/** The goodput and the traffic of a real run of {@code fleet}, by the simulator's definitions. */
final class FleetTally {
  private static final long WINDOW_MS = 30_000;
  private static final double DAY_S = 86_400;
  private static final double MB = 1 << 20;

  /** One peer's traffic in one stretch of time. It has an entry for each second awake. */
  private record Pace(Role role, long awakeS, long bytes, long inputBytes, long links) {
    Pace plus(Pace other) {
      return new Pace(
          role,
          awakeS + other.awakeS,
          bytes + other.bytes,
          inputBytes + other.inputBytes,
          Math.max(links, other.links));
    }

    double mbPerDay() {
      return Math.max(0, bytes - inputBytes) * DAY_S / awakeS / MB;
    }

    boolean isCapped() {
      long capBytes = (long) DefaultCaps.TRAFFIC_MB_PER_DAY << 20;
      return links >= LinkRules.makesRoomAbove(LinkRules.MAX_LINKS)
          || (role != Role.DEDICATED
              && DefaultCaps.isNearTrafficCap(capBytes, (long) (bytes * DAY_S / awakeS)));
    }
  }

  private final Script script;
  private final FleetOptions options;
  private final int collusion;
  private final Map<Long, Integer> runsByTask = new HashMap<>();

  /** The time of the first f + 1 runs of each task, by the second in which they ended. */
  private final NavigableMap<Long, Long> neededUs = new TreeMap<>();

  /** Of the runs that ended while the grid was full, by the first bits of their job's ID. */
  private final Map<Long, Double> coreMsByJob = new HashMap<>();

  private final Map<Integer, Pace> idle = new TreeMap<>();
  private final Map<Integer, Pace> busy = new TreeMap<>();

  FleetTally(Script script, FleetOptions options, int collusion) {
    this.script = script;
    this.options = options;
    this.collusion = collusion;
  }

  /** Entries come in order of time, which counts from the first job. */
  void add(int peer, long atMs, Entry entry) {
    if (entry instanceof Entry.Leaf leaf
        && runsByTask.merge(leaf.task(), 1, Integer::sum) <= collusion + 1) {
      neededUs.merge(atMs / 1000, leaf.costUs(), Long::sum);
    } else if (entry instanceof Entry.Run run && run.finished()) {
      if (options.fullFromMs() <= atMs && atMs < options.lengthMs()) {
        double coreMs = run.cpuUs() / 1000.0 * script.seats().get(peer).speed();
        coreMsByJob.merge(run.step().job(), coreMs, Double::sum);
      }
    } else if (entry instanceof Entry.Traffic it && script.conductOf(peer).isHonest()) {
      Pace second =
          new Pace(script.seats().get(peer).role(), 1, it.bytes(), it.inputBytes(), it.links());
      if (-options.idleMs() <= atMs && atMs < 0) {
        idle.merge(peer, second, Pace::plus);
      } else if (options.paceFromMs() <= atMs && atMs < options.lengthMs()) {
        busy.merge(peer, second, Pace::plus);
      }
    }
  }

  void addTo(Report report, History history, Report.Capacity offered) {
    List<Double> levels = new ArrayList<>();
    for (long atMs = 0; atMs + WINDOW_MS <= options.lengthMs(); atMs += WINDOW_MS) {
      levels.add(Report.round(goodput(atMs, atMs + WINDOW_MS, offered)));
    }
    report
        .put("goodput_while_full", goodput(options.fullFromMs(), options.lengthMs(), offered))
        .put("goodput_by_30_s", levels);
    new JobFates(options, history, 0)
        .addTo(report, offered, job -> coreMsByJob.getOrDefault(job.a(), 0.0));
    addTraffic(report, busy, options.lengthMs() - options.paceFromMs(), "");
    addTraffic(report, idle, options.idleMs(), "_idle");
  }

  private double goodput(long fromMs, long toMs, Report.Capacity offered) {
    long us =
        neededUs.subMap(fromMs / 1000, toMs / 1000).values().stream()
            .mapToLong(Long::longValue)
            .sum();
    return us / 1000.0 / (collusion + 1) / Math.max(1, offered.coreMs(fromMs, toMs));
  }

  /** It leaves out peers that were awake for less than a quarter of the stretch. */
  private static void addTraffic(
      Report report, Map<Integer, Pace> paces, long stretchMs, String suffix) {
    List<Pace> measured =
        paces.values().stream().filter(it -> 4 * 1000 * it.awakeS() >= stretchMs).toList();
    Map<String, Object> byRole = new LinkedHashMap<>();
    for (Role role : Role.values()) {
      long peers = measured.stream().filter(it -> it.role() == role).count();
      if (peers > 0) {
        byRole.put(
            role.toString(),
            new TreeMap<>(Map.of("peers", peers, "mb_per_day", mbPerDay(measured, role::equals))));
      }
    }
    report
        .put("volunteer_mb_per_day" + suffix, mbPerDay(measured, role -> role != Role.DEDICATED))
        .put("capped_peers" + suffix, measured.stream().filter(Pace::isCapped).count())
        .put("peers_measured" + suffix, measured.size())
        .put("traffic_by_role" + suffix, byRole);
  }

  private static Spread mbPerDay(List<Pace> paces, Predicate<Role> wanted) {
    return Spread.of(
        paces.stream().filter(it -> wanted.test(it.role())).map(Pace::mbPerDay).toList());
  }
}
