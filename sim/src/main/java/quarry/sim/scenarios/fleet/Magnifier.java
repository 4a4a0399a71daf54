package quarry.sim.scenarios.fleet;

import java.util.List;
import java.util.Map;
import quarry.sim.grid.Host;
import quarry.sim.transport.LinkSqueeze;
import quarry.sim.world.Machine;
import quarry.sim.world.World;

/**
 * Gives the always-on machines of a small fleet the load of a large one. Whatever they do beyond
 * what they did in the idle grid, they bear so many times over, and they have that part of their
 * links. The absent jobs would have other committees and other moments, so the machines that can
 * reach each other share that load, and it comes over some seconds.
 */
final class Magnifier {
  private static final long EVERY_MS = 10;
  private static final long READ_EVERY_MS = 500;
  private static final double SPREAD_MS = 10_000;
  private static final String BORNE = "magnified";

  /**
   * Uploads go at the pace of the lines, so more of them only last longer. The others do not grow
   * with the grid: a keeper's neighbours, its own search for work, and the clerks' bundles.
   */
  private static final List<String> UNSCALED =
      List.of(
          BORNE,
          "keepers.segment.",
          "payloads.want",
          "payloads.answer",
          "members.",
          "stealing.",
          "work.mail.");

  private static final class Keeper {
    final Machine machine;
    final LinkSqueeze links;
    final double idleUsPerMs;
    long readUs;
    double owedUs;

    Keeper(Host host, double times, long idleFromUs, long idleMs) {
      machine = host.machine();
      links = new LinkSqueeze(host.daemon().transport(), times);
      readUs = scaledUs(machine);
      idleUsPerMs = (double) (readUs - idleFromUs) / idleMs;
    }
  }

  private final World world;
  private final double times;
  private final List<Keeper> keepers;

  private Magnifier(World world, double times, List<Keeper> keepers) {
    this.world = world;
    this.times = times;
    this.keepers = keepers;
  }

  /** Watches the idle grid for so long, and then begins. */
  static void begin(World world, List<Host> alwaysOn, double times, long idleMs) {
    List<Long> fromUs = alwaysOn.stream().map(it -> scaledUs(it.machine())).toList();
    world.after(
        idleMs,
        () -> {
          List<Keeper> keepers =
              alwaysOn.stream()
                  .map(it -> new Keeper(it, times, fromUs.get(alwaysOn.indexOf(it)), idleMs))
                  .toList();
          Magnifier magnifier = new Magnifier(world, times, keepers);
          magnifier.read();
          magnifier.bear();
        });
  }

  private static long scaledUs(Machine machine) {
    return machine.thread().busyUs().byKind().entrySet().stream()
        .filter(it -> UNSCALED.stream().noneMatch(it.getKey()::startsWith))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  private void read() {
    for (Keeper keeper : keepers) {
      long beforeUs = keeper.readUs;
      keeper.readUs = scaledUs(keeper.machine);
      double addedUs = keeper.readUs - beforeUs - keeper.idleUsPerMs * READ_EVERY_MS;
      List<Keeper> sharers =
          keepers.stream()
              .filter(it -> !world.network().isCut(keeper.machine, it.machine))
              .toList();
      sharers.forEach(it -> it.owedUs += addedUs * (times - 1) / sharers.size());
      keeper.machine.env().clock().after(0, keeper.links::retireSurplus);
    }
    world.after(READ_EVERY_MS, this::read);
  }

  private void bear() {
    for (Keeper keeper : keepers) {
      keeper.owedUs = Math.max(0, keeper.owedUs);
      long dueUs = Math.round(keeper.owedUs * EVERY_MS / SPREAD_MS);
      keeper.owedUs -= dueUs;
      keeper.machine.thread().as(BORNE, () -> keeper.machine.spend(dueUs));
    }
    world.after(EVERY_MS, this::bear);
  }
}
