package quarry.sim.transport;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import quarry.sim.grid.Daemon.Terms;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.world.World;

/** Small grids whose hosts have lines, for tests. */
public final class Wired {
  public static final Terms OPEN = Terms.volunteer(100, false);
  public static final Terms NAT = Terms.volunteer(100, true);

  private Wired() {}

  /** Not yet started. Those behind NAT begin with the first two hosts as their relays. */
  public static Grid grid(World world, int peers, IntFunction<Terms> terms) {
    Grid grid = new Grid(world, Fleet.uniform(peers));
    List<Host> hosts = grid.hosts();
    for (int i = 0; i < peers; i++) {
      if (hosts.get(i).connect(terms.apply(i)).terms().behindNat()) {
        hosts.get(i).machine().setSteady(false);
        hosts
            .get(i)
            .daemon()
            .setFirstRelays(List.of(hosts.get(0).machine().id(), hosts.get(1).machine().id()));
      }
    }
    return grid;
  }

  public static long bytes(Host host, Predicate<String> kinds) {
    return host.machine().line().uses().entrySet().stream()
        .filter(use -> kinds.test(use.getKey()))
        .mapToLong(use -> use.getValue().bytes())
        .sum();
  }
}
