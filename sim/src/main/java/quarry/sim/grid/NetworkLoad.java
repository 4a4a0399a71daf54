package quarry.sim.grid;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import quarry.sim.history.Report;
import quarry.sim.history.Spread;
import quarry.sim.world.SimNetwork.Traffic;
import quarry.sim.world.World;

/**
 * What the honest peers sent and received over a stretch of time, and their links at its end. Those
 * that went are left out, and so are newcomers, even if they began to copy the list before.
 */
public record NetworkLoad(Spread messagesPerS, Spread bytesPerS, Spread links) {
  private record Use(Traffic before, Traffic after) {}

  /** Runs the grid for that long. */
  public static NetworkLoad over(Grid grid, long durationMs) {
    World world = grid.world();
    Map<Host, Traffic> before = new LinkedHashMap<>();
    grid.hosts().stream()
        .filter(host -> host.peer().membership().members().settled())
        .forEach(host -> before.put(host, world.network().traffic(host.machine())));
    world.runFor(durationMs);
    List<Use> uses =
        before.entrySet().stream()
            .filter(was -> was.getKey().isHonest() && !was.getKey().isGone())
            .map(was -> new Use(was.getValue(), world.network().traffic(was.getKey().machine())))
            .toList();
    double seconds = durationMs / 1000.0;
    return new NetworkLoad(
        spread(uses, use -> (double) (use.after.messages() - use.before.messages()) / seconds),
        spread(uses, use -> (double) (use.after.bytes() - use.before.bytes()) / seconds),
        spread(uses, use -> use.after.links()));
  }

  public Report addTo(Report report) {
    return report
        .put("messages_per_s", messagesPerS)
        .put("bytes_per_s", bytesPerS)
        .put("links", links);
  }

  private static Spread spread(List<Use> uses, ToDoubleFunction<Use> measure) {
    return Spread.of(uses.stream().map(measure::applyAsDouble).toList());
  }
}
