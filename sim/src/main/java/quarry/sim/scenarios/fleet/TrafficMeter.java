package quarry.sim.scenarios.fleet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import quarry.core.transport.DefaultCaps;
import quarry.sim.grid.Host;
import quarry.sim.history.Report;
import quarry.sim.history.Spread;
import quarry.sim.transport.SimTransport;
import quarry.sim.transport.TrafficKinds;
import quarry.sim.world.Engine;
import quarry.sim.world.Line.Use;
import quarry.sim.world.Machine;
import quarry.sim.world.World;

/**
 * What the honest hosts send and receive over a stretch of time, as a pace for a day awake. It
 * leaves out newcomers, and those that are awake for less than a quarter of the stretch.
 */
final class TrafficMeter {
  private static final double DAY_S = 86_400;
  private static final double MB = 1 << 20;

  /** Kinds with less of the traffic are added up as "other". */
  private static final double LISTED_SHARE = 0.005;

  /** One host's meters at one time, or the difference between two times. */
  private record Reading(
      Map<String, Use> uses, long inputBytes, long evictions, long jobsLoaded, long threadUs) {
    static Reading of(Machine machine) {
      return new Reading(
          Map.copyOf(machine.line().uses()),
          machine.monitor().value(Engine.INPUT_BYTES_READ),
          machine.monitor().value(SimTransport.LINKS_EVICTED),
          machine.monitor().value(Engine.JOBS_LOADED),
          machine.thread().totalUs());
    }

    Reading since(Reading first) {
      Map<String, Use> added = new HashMap<>(uses);
      first.uses.forEach((kind, use) -> added.merge(kind, use, Use::minus));
      return new Reading(
          added,
          inputBytes - first.inputBytes,
          evictions - first.evictions,
          jobsLoaded - first.jobsLoaded,
          threadUs - first.threadUs);
    }

    long bytes() {
      return uses.values().stream().mapToLong(Use::bytes).sum();
    }
  }

  private static final class Watch {
    final Host host;
    final Role role;
    Reading reading;
    int awakeS;
    int mostLinks;
    long mostDiskBytes;
    boolean wasShort;

    Watch(Host host, Role role) {
      this.host = host;
      this.role = role;
      reading = Reading.of(host.machine());
    }

    double perDay(long amount) {
      return amount * DAY_S / awakeS;
    }

    double mbPerDay() {
      return perDay(Math.max(0, reading.bytes() - reading.inputBytes())) / MB;
    }

    boolean nearsTrafficCap() {
      long capBytes = host.daemon().terms().trafficBytesPerDay();
      return wasShort || DefaultCaps.isNearTrafficCap(capBytes, (long) perDay(reading.bytes()));
    }

    boolean nearsLinkCap() {
      return reading.evictions() > 0;
    }
  }

  private final List<Watch> watches = new ArrayList<>();
  private final World world;
  private final int seats;
  private final long eventsBefore;
  private int seconds;
  private double eventsPerPeerS;

  TrafficMeter(List<Host> hosts, Function<Host, Role> roles) {
    world = hosts.getFirst().machine().world();
    seats = hosts.size();
    eventsBefore = world.events();
    hosts.stream()
        .filter(host -> host.isHonest() && !host.isGone())
        .forEach(host -> watches.add(new Watch(host, roles.apply(host))));
  }

  /** Call it after each second. */
  void tick() {
    seconds++;
    for (Watch watch : watches) {
      Host host = watch.host;
      if (host.machine().isAwake()) {
        watch.awakeS++;
        watch.mostLinks = Math.max(watch.mostLinks, host.daemon().transport().openLinks());
        watch.mostDiskBytes = Math.max(watch.mostDiskBytes, host.machine().disk().usedBytes());
        watch.wasShort |= host.daemon().isShortOfTraffic();
      }
    }
  }

  /** Call it once, before any figure is asked for. */
  void stop() {
    eventsPerPeerS = (double) (world.events() - eventsBefore) / seats / seconds;
    watches.removeIf(watch -> watch.awakeS * 4 < seconds);
    watches.forEach(it -> it.reading = Reading.of(it.host.machine()).since(it.reading));
  }

  /** Each key ends with the suffix. */
  void addTo(Report report, String suffix) {
    Map<String, Object> byRole = new LinkedHashMap<>();
    for (Role role : Role.values()) {
      List<Watch> some = where(watch -> watch.role == role);
      if (!some.isEmpty()) {
        byRole.put(role.toString(), describe(some));
      }
    }
    report
        .put(
            "volunteer_mb_per_day" + suffix,
            spread(where(it -> it.role != Role.DEDICATED), Watch::mbPerDay))
        .put("capped_peers" + suffix, where(it -> it.nearsTrafficCap() || it.nearsLinkCap()).size())
        .put("peers_measured" + suffix, watches.size())
        .put("events_per_peer_s" + suffix, eventsPerPeerS)
        .put("traffic_by_kind" + suffix, byKind(watches))
        .put("traffic_by_role" + suffix, byRole);
  }

  private List<Watch> where(Predicate<Watch> wanted) {
    return watches.stream().filter(wanted).toList();
  }

  private static Map<String, Object> describe(List<Watch> some) {
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("peers", some.size());
    figures.put("mb_per_day", spread(some, Watch::mbPerDay));
    figures.put("capped_by_traffic", some.stream().filter(Watch::nearsTrafficCap).count());
    figures.put("capped_by_links", some.stream().filter(Watch::nearsLinkCap).count());
    figures.put("stopped_by_cap", some.stream().filter(it -> it.wasShort).count());
    figures.put("links", spread(some, it -> it.mostLinks));
    figures.put("disk_mb", spread(some, it -> it.mostDiskBytes / MB));
    figures.put(
        "jobs_loaded_per_hour", spread(some, it -> it.perDay(it.reading.jobsLoaded()) / 24));
    figures.put("thread_busy", spread(some, it -> it.reading.threadUs() / 1e6 / it.awakeS));
    figures.put("by_kind", byKind(some));
    return figures;
  }

  /**
   * One kind of traffic, for the mean of some peers.
   *
   * @param passedOn the part of it that they relayed for others
   */
  record Kind(double share, long mbPerDay, double framesPerS, double passedOn) {}

  /** The largest first. */
  private static Map<String, Kind> byKind(List<Watch> some) {
    Map<String, Use> all = new HashMap<>();
    Map<String, Use> passedOn = new HashMap<>();
    for (Watch watch : some) {
      watch
          .reading
          .uses()
          .forEach((name, use) -> {
            boolean relayed = name.startsWith(TrafficKinds.PASSED_ON);
            String kind = name.substring(relayed ? TrafficKinds.PASSED_ON.length() : 0);
            all.merge(kind, use, Use::plus);
            passedOn.merge(kind, relayed ? use : Use.NONE, Use::plus);
          });
    }
    double bytes = all.values().stream().mapToLong(Use::bytes).sum();
    double frames = all.values().stream().mapToLong(Use::frames).sum();
    double awakeS = some.stream().mapToLong(watch -> watch.awakeS).sum();
    for (String kind : List.copyOf(all.keySet())) {
      Use use = all.getOrDefault(kind, Use.NONE);
      if (use.bytes() <= bytes * LISTED_SHARE && use.frames() <= frames * 10 * LISTED_SHARE) {
        all.merge("other", all.remove(kind), Use::plus);
        passedOn.merge("other", passedOn.getOrDefault(kind, Use.NONE), Use::plus);
      }
    }
    Map<String, Kind> kinds = new LinkedHashMap<>();
    all.entrySet().stream()
        .sorted(
            Comparator.comparingLong((Map.Entry<String, Use> it) -> -it.getValue().bytes())
                .thenComparing(Map.Entry::getKey))
        .forEach(it -> {
          Use use = it.getValue();
          double relayedBytes = passedOn.getOrDefault(it.getKey(), Use.NONE).bytes();
          kinds.put(
              it.getKey(),
              new Kind(
                  Report.round(use.bytes() / bytes),
                  Math.round(use.bytes() * DAY_S / awakeS / MB),
                  Report.round(use.frames() / awakeS),
                  Report.round(relayedBytes / Math.max(1, use.bytes()))));
        });
    return kinds;
  }

  private static Spread spread(List<Watch> some, ToDoubleFunction<Watch> measure) {
    return Spread.of(some.stream().map(measure::applyAsDouble).toList());
  }
}
