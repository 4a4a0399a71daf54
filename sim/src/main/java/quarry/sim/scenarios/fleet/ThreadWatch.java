package quarry.sim.scenarios.fleet;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import quarry.sim.grid.Host;
import quarry.sim.history.Report;
import quarry.sim.history.Spread;

/** Follows each role's threads through a run, and the always-on machines' through its phases. */
final class ThreadWatch {
  /** What a cut or the bell sets off goes on for a while. */
  private static final long AFTERMATH_MS = 60_000;

  private final FleetOptions options;
  private final Map<Role, ThreadLoad.Meter> meters = new EnumMap<>(Role.class);
  private final Map<String, List<Double>> keepersBusy = new LinkedHashMap<>();

  ThreadWatch(FleetOptions options, List<Host> hosts, Function<Host, Role> roles) {
    this.options = options;
    for (Role role : Role.values()) {
      var some = hosts.stream().filter(it -> roles.apply(it) == role).map(Host::machine).toList();
      if (!some.isEmpty()) {
        meters.put(role, new ThreadLoad.Meter(some));
      }
    }
  }

  /** The stretch that has just ended, at that time from the first job. */
  Map<Role, ThreadLoad> take(long atMs, long stretchMs) {
    Map<Role, ThreadLoad> loads = new EnumMap<>(Role.class);
    meters.forEach((role, meter) -> loads.put(role, meter.take(stretchMs)));
    ThreadLoad keepers = loads.get(Role.DEDICATED);
    if (keepers != null) {
      keepersBusy.computeIfAbsent(phaseAt(atMs), _ -> new ArrayList<>()).add(keepers.busy());
    }
    return loads;
  }

  void addTo(Report report) {
    keepersBusy.forEach((phase, busy) -> report.put("keepers_busy_" + phase, Spread.of(busy)));
  }

  private String phaseAt(long atMs) {
    if (atMs <= 0) {
      return "idle";
    } else if (isIn(atMs, options.cutAtMs().orElse(Long.MAX_VALUE), FleetOptions.CUT_MS)) {
      return "cut";
    } else if (isIn(atMs, options.bellAtMs(), FleetOptions.BELL_MS)) {
      return "bell";
    } else if (atMs <= options.fullFromMs()) {
      return "filling";
    }
    return atMs <= options.lengthMs() ? "calm" : "drain";
  }

  private static boolean isIn(long atMs, long fromMs, long lengthMs) {
    return atMs > fromMs && atMs - fromMs <= lengthMs + AFTERMATH_MS;
  }
}
