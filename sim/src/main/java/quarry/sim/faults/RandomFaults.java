package quarry.sim.faults;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import quarry.core.identity.PeerId;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.world.Machine;
import quarry.sim.world.SimDisk;
import quarry.sim.world.SimNetwork;

/**
 * Draws faults of every kind, aimed mostly at keepers and at peers that are at work. Faults that
 * pass are unlimited. At most two machines lose what they stored, since that is what is promised.
 */
public final class RandomFaults {
  private static final int MAX_LOSSES = 2;
  private static final long MONTH_MS = Duration.ofDays(30).toMillis();

  private enum Kind {
    CRASH,
    SHUT_DOWN,
    PAUSE,
    MASS_PAUSE,
    ROAM,
    CLOCK_LEAP,
    SLOW,
    FULL_DISK,
    SPLIT,
    MUTE,
    DEAFEN,
    FLAP,
    WEATHER,
    BLACKOUT,
    NEWCOMER,
    VANISH,
    OLD_DISK,
    EMPTY_DISK,
    /**
     * A month ahead, a keeper may think that a result's retention is over: a loss like the rest.
     */
    WALL_CLOCK
  }

  private static final List<Kind> KINDS = List.of(Kind.values());

  private static final List<DiskFault> DISK_FAULTS = List.of(DiskFault.values());

  private final Grid grid;
  private final Faults faults;
  private final RandomGenerator random;
  private int losses;

  public RandomFaults(Grid grid, Faults faults) {
    this.grid = grid;
    this.faults = faults;
    random = grid.world().newRandom();
  }

  public void inject() {
    victims().forEach(host -> inject(KINDS.get(random.nextInt(KINDS.size())), host));
  }

  /** What a volunteer's machine does to its peer while the process and the network are sound. */
  public void strain() {
    for (Host host : victims()) {
      long forMs = durationMs();
      switch (random.nextInt(7)) {
        case 0 -> faults.suspend(host, forMs);
        case 1 -> faults.withdrawCores(host, random.nextInt(host.slots()), forMs);
        case 2 -> faults.killWorkers(host, forMs);
        case 3 -> faults.spoilDisk(host, diskFault(), forMs);
        case 4 -> spoilDiskForGood(host);
        case 5 -> spoilDisksBesideLosses();
        default -> faults.cramp(host, forMs);
      }
    }
  }

  private DiskFault diskFault() {
    return DISK_FAULTS.get(random.nextInt(DISK_FAULTS.size()));
  }

  /** It is a loss, though its peer runs on. As after any loss, a newcomer joins. */
  private void spoilDiskForGood(Host host) {
    if (++losses <= MAX_LOSSES) {
      faults.spoilDisk(host, diskFault(), Long.MAX_VALUE);
      grid.addHost(host.machine().campus()).start();
    }
  }

  /** Two keepers of one job cannot write until the grid is healed, and two others vanish. */
  private void spoilDisksBesideLosses() {
    List<Order> saved = grid.orders().stream().filter(Order::isSaved).toList();
    if (saved.isEmpty()) {
      return;
    }
    List<PeerId> seated = saved.get(random.nextInt(saved.size())).chain().committee().peers();
    List<Host> keepers =
        grid.pick(4, host -> host.machine().isAwake() && seated.contains(host.machine().id()));
    for (int i = 0; i < keepers.size(); i++) {
      Host keeper = keepers.get(i);
      if (i < 2) {
        faults.spoilDisk(keeper, diskFault(), MONTH_MS);
      } else {
        faults.later(random.nextLong(30_000), () -> vanishIfAwake(keeper));
      }
    }
  }

  private void vanishIfAwake(Host host) {
    if (host.machine().isAwake()) {
      inject(Kind.VANISH, host);
    }
  }

  private List<Host> victims() {
    List<Host> victims = grid.pick(1, target().and(host -> host.machine().isAwake()));
    return victims.isEmpty() ? grid.pick(1, host -> host.machine().isAwake()) : victims;
  }

  private long durationMs() {
    return (long) (200 * StrictMath.pow(300, random.nextDouble()));
  }

  private void inject(Kind drawn, Host host) {
    boolean isLoss = drawn.compareTo(Kind.VANISH) >= 0;
    Kind kind = isLoss && ++losses > MAX_LOSSES ? Kind.CRASH : drawn;
    long forMs = durationMs();
    switch (kind) {
      case CRASH -> faults.crash(host, random.nextBoolean(), forMs);
      case SHUT_DOWN -> faults.shutDown(host, forMs);
      case PAUSE -> faults.pause(host, forMs);
      case MASS_PAUSE ->
          grid.pick(grid.fleet().peers() * 2 / 5, other -> other.machine().isAwake())
              .forEach(other -> faults.pause(other, forMs));
      case ROAM -> faults.roam(host);
      case CLOCK_LEAP -> faults.leapClock(host, forMs * 10);
      case SLOW -> faults.slowDown(host, 20, forMs);
      case FULL_DISK -> faults.fillDisk(host, forMs);
      case SPLIT -> faults.split(side(host), forMs);
      case MUTE -> faults.mute(side(host), forMs);
      case DEAFEN -> faults.mute(side(host).negate(), forMs);
      case FLAP -> faults.flap(side(host), random.nextLong(100, 5000), random.nextInt(2, 8));
      case WEATHER -> faults.spoilWeather(weather(), forMs);
      case BLACKOUT -> faults.blackout(forMs);
      case NEWCOMER -> grid.addHost(host.machine().campus()).start();
      case VANISH -> faults.replace(host, random.nextBoolean());
      case OLD_DISK -> {
        SimDisk.Snapshot old = host.machine().disk().snapshot();
        faults.later(random.nextLong(20_000), () -> faults.swapDisk(host, old, forMs));
      }
      case EMPTY_DISK -> faults.swapDisk(host, SimDisk.Snapshot.EMPTY, forMs);
      case WALL_CLOCK ->
          faults.shiftWallClock(host, random.nextBoolean() ? MONTH_MS : -MONTH_MS, forMs);
    }
  }

  private Predicate<Host> target() {
    if (random.nextBoolean()) {
      return host -> host.machine().runningSteps() > 0;
    }
    Set<PeerId> keepers =
        grid.orders().stream()
            .filter(Order::isSaved)
            .flatMap(order -> order.chain().committee().peers().stream())
            .collect(Collectors.toSet());
    return host -> keepers.contains(host.machine().id());
  }

  /** The host alone, its campus, or it and a random part of the grid. */
  private Predicate<Machine> side(Host host) {
    Machine first = host.machine();
    int kind = random.nextInt(3);
    Set<Machine> side = new HashSet<>(List.of(first));
    double share = random.nextDouble(0.1, 0.5);
    for (Machine machine : grid.world().machines()) {
      if (kind == 1
          ? machine.campus() == first.campus()
          : kind == 2 && random.nextDouble() < share) {
        side.add(machine);
      }
    }
    return side::contains;
  }

  private SimNetwork.Weather weather() {
    return new SimNetwork.Weather(
        random.nextBoolean() ? random.nextDouble(0.3) : 0,
        random.nextBoolean() ? random.nextDouble(0.3) : 0,
        random.nextLong(1, random.nextBoolean() ? 50 : 3000));
  }
}
