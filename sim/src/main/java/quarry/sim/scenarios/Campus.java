package quarry.sim.scenarios;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.NetworkLoad;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.history.Report;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.liars.Cast;
import quarry.sim.liars.Lie;
import quarry.sim.world.World;

/**
 * A working day in small: a full grid of uneven machines that churn, pause, roam and lie. A fixed
 * number of jobs is open; when one ends, a fresh one is submitted, until the load stops.
 */
public final class Campus {
  private static final int USUAL_PEERS = 50;

  /** From this size on, a run has fewer steps and no twin, to keep it within hours. */
  private static final int LARGE_PEERS = 1000;

  /**
   * @param largestJobS how long the largest job's first runs need an equal share of the grid
   * @param minLeafMs each job's shortest leaf is drawn from this up to {@code maxLeafMs}
   */
  private record Load(long lastsMs, int largestJobS, int minLeafMs, int maxLeafMs) {
    static final Load FULL = new Load(1_200_000, 200, 50, 2000);
    static final Load SHORT = new Load(70_000, 200, 500, 5000);
  }

  private static final int MAX_JOBS = 200;
  private static final int MAX_LEAF_MS = 30_000;
  private static final int SIZE_RANKS = 100;
  private static final double PAUSES_PER_HOUR = 0.2;
  private static final double ROAMS_PER_HOUR = 0.2;
  private static final long WARM_UP_MS = 30_000;
  private static final long DRAIN_LIMIT_MS = 3_600_000;

  /** The kinds of the example jobs: queens, UTS, integration, a game, and Tree's three. */
  private static final List<Shape> SHAPES =
      List.of(
          Shape.BINARY,
          Shape.BINARY,
          Shape.SKEWED,
          Shape.SKEWED,
          Shape.WIDE,
          Shape.DIAMOND,
          Shape.GAME);

  /**
   * Floods of checks and loans are left to {@link Liars}, since they would be all that this
   * measured.
   */
  private static final List<Lie> LIES =
      Stream.of(Lie.values())
          .filter(lie ->
              lie != Lie.ENDLESS_CHECKS && lie != Lie.NEEDLESS_LOANS && lie != Lie.LONG_BATCHES)
          .toList();

  private final Grid grid;
  private final World world;
  private final int collusion;
  private final Load load;
  private final int openJobs;
  private final RandomGenerator random;
  private final List<Researcher> researchers = new ArrayList<>();
  private int hosts;
  private int liarsMade;
  private double cores;
  private long loadEndsMs;
  private double firstRunShareWhileFull;

  private Campus(Settings settings, double liarShare) {
    int peers = settings.peersOr(USUAL_PEERS);
    grid = Grid.fast(settings.seed(), Fleet.volunteers(peers));
    world = grid.world();
    random = world.newRandom();
    collusion = settings.collusion();
    load = peers < LARGE_PEERS ? Load.FULL : Load.SHORT;
    openJobs = Math.clamp(peers / 5, 8, MAX_JOBS);
    RandomGenerator liars = world.newRandom();
    grid.forEveryHost(host -> {
      // Evenly spaced, so that even a small grid has its liar.
      if (Math.ceil(++hosts * liarShare) > liarsMade) {
        makeLiar(host, liars);
      }
    });
  }

  /** Takes the shares of the machines that are replaced each hour, and that lie. */
  public static Report run(String name, Settings settings, double churnPerHour, double liarShare) {
    Campus campus = new Campus(settings, liarShare);
    NetworkLoad whileFull = campus.play(churnPerHour);
    Grid grid = campus.grid;
    Report report = whileFull.addTo(grid.report(name));
    report.put("goodput_while_full", campus.firstRunShareWhileFull * campus.usefulShare());
    report.put("repeated_work", Rework.repeated(grid.orders()));
    if (grid.fleet().peers() < LARGE_PEERS) {
      Campus twin = new Campus(settings, liarShare);
      twin.play(0);
      report.put("rework", Rework.of(grid.orders(), twin.grid.orders()));
    }
    return report.note(
        ("%d jobs are open for %d s, then drain; goodput_while_full leaves out the ramp and the"
                + " drain. Tasks take %d ms to 30 s, churn is %.0f%% an hour, f = %d.")
            .formatted(
                campus.openJobs,
                campus.load.lastsMs() / 1000,
                campus.load.minLeafMs(),
                churnPerHour * 100,
                campus.collusion));
  }

  /** Without churn there are no pauses or moves either. */
  private NetworkLoad play(double churnPerHour) {
    grid.start();
    cores = grid.offered().now();
    Faults faults = new Faults(grid);
    if (churnPerHour > 0) {
      RandomGenerator lengths = world.newRandom();
      faults.churn(churnPerHour);
      faults.recur(PAUSES_PER_HOUR, host -> faults.pause(host, lengths.nextLong(5000, 120_000)));
      faults.recur(ROAMS_PER_HOUR, faults::roam);
    }
    loadEndsMs = world.nowMs() + load.lastsMs();
    for (int i = 0; i < openJobs; i++) {
      researchers.add(grid.newResearcher(i % grid.fleet().campuses()));
      world.after(random.nextLong(2000), this::submit);
    }
    world.runFor(WARM_UP_MS);
    long fromMs = world.nowMs();
    long firstUs = grid.engine().totals().firstUs();
    NetworkLoad whileFull = NetworkLoad.over(grid, load.lastsMs() - WARM_UP_MS);
    firstRunShareWhileFull =
        (grid.engine().totals().firstUs() - firstUs)
            / 1000.0
            / grid.offered().coreMs(fromMs, world.nowMs());
    grid.finish(DRAIN_LIMIT_MS);
    faults.heal();
    grid.finish(DRAIN_LIMIT_MS);
    return whileFull;
  }

  /** How much of the first runs the sequential runs need; the rest was speculation. */
  private double usefulShare() {
    long neededUs = grid.orders().stream().map(Order::answer).mapToLong(a -> a.cpuUs()).sum();
    return (double) neededUs / grid.engine().totals().firstUs();
  }

  /** Every kind in turn, from one that the seed picks. Every other liar turns at a random time. */
  private void makeLiar(Host host, RandomGenerator liars) {
    Lie lie = LIES.get(Math.floorMod(world.seed() - 1 + liarsMade, LIES.size()));
    Cast.alone(host, lie, liarsMade++ % 2 == 0 ? liars.nextLong(load.lastsMs()) : 0);
  }

  private void submit() {
    if (world.nowMs() >= loadEndsMs) {
      return;
    }
    double cpuUs = cores / openJobs * load.largestJobS() * 1e6 / zipf(SIZE_RANKS);
    Shape shape = SHAPES.get(random.nextInt(SHAPES.size()));
    double range = (double) load.maxLeafMs() / load.minLeafMs();
    int leafMs = (int) (load.minLeafMs() * StrictMath.pow(range, random.nextDouble()));
    JobSpec one = JobSpec.of(shape, 1, leafMs).withTailUpToMs(MAX_LEAF_MS);
    int leaves = (int) Math.max(1, cpuUs / one.meanLeafUs() / (shape == Shape.DIAMOND ? 3 : 1));
    JobSpec spec =
        JobSpec.of(shape, leaves, leafMs).withTailUpToMs(MAX_LEAF_MS).withSalt(random.nextLong());
    Researcher owner = researchers.get(zipf(researchers.size()) - 1);
    owner.submit(spec, collusion).whenClosed(this::submit);
  }

  /** A rank from 1 to {@code ranks}, with a chance of about one over the rank. */
  private int zipf(int ranks) {
    return (int) StrictMath.pow(ranks + 1, random.nextDouble());
  }
}
