package quarry.sim.scenarios;

import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import quarry.core.keepers.storage.KeeperLimits;
import quarry.sim.faults.Faults;
import quarry.sim.faults.Misconduct;
import quarry.sim.faults.RandomFaults;
import quarry.sim.grid.Daemon;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.history.Report;
import quarry.sim.history.Violation;
import quarry.sim.jobs.JobFiles;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.liars.Cast;
import quarry.sim.liars.Lie;
import quarry.sim.world.World;

/**
 * A random grid, random jobs and random faults, all from the seed. The faults stay within what the
 * promises cover. Then the grid is healed, and every saved job must finish.
 *
 * <p>{@code chaos-all} adds every kind of lie, volunteers' strains, memory needs, resumed jobs,
 * keepers at their limits, and a {@link Stranding}. Some of its grids have the real transport, with
 * liars as relays and registrars.
 */
public final class Chaos {
  private static final List<Shape> SHAPES = Shape.DRAWN;
  private static final int MAX_PEERS = 200;
  private static final int SEEDS_PER_LINES = 4;
  private static final int STEADY_PEERS = 20;
  private static final int PEERS_WITH_UNLISTED = 170;
  private static final int SEEDS_PER_MESH = 3;
  private static final int MESH_CELLS = 1500;
  private static final long HEALED_LIMIT_MS = 1_200_000;

  /** Long enough for stale sleepers and hand-overs to do any harm that they can. */
  private static final long AFTERMATH_MS = 20_000;

  private static final List<Lie> LIES = List.of(Lie.values());
  private static final List<Integer> NEEDS_MIB = List.of(0, 0, 400, 1024, 1536);

  private static final long MAX_INPUT_BYTES = 30_000_000;

  private final Settings settings;
  private final boolean all;
  private final boolean hasLines;
  private final Grid grid;
  private final World world;
  private final RandomGenerator random;
  private final RandomFaults trouble;
  private final Faults faults;
  private final long faultPhaseMs;

  private Chaos(Settings settings, boolean all) {
    this.settings = settings;
    this.all = all;
    random = new SplittableRandom(~settings.seed());
    int least = Settings.keepers(settings.collusion());
    int drawn = (int) (least * StrictMath.pow((MAX_PEERS + 1.0) / least, random.nextDouble()));
    int peers = settings.peers() == 0 ? drawn : settings.peers();
    int campuses = random.nextInt(1, Math.min(12, peers / 2) + 1);
    grid = new Grid(settings.seed(), new Fleet(peers, campuses, 1, random.nextInt(1, 5), 1.5));
    world = grid.world();
    hasLines =
        all
            && (peers >= PEERS_WITH_UNLISTED
                || (peers >= 2 * STEADY_PEERS
                    && Math.floorMod(settings.seed(), SEEDS_PER_LINES) == 1));
    if (hasLines) {
      grid.forEveryHost(Chaos::connect);
    }
    grid.judgeVotes();
    faults = new Faults(grid);
    trouble = new RandomFaults(grid, faults);
    faultPhaseMs = random.nextLong(20_000, 90_000);
  }

  public static Report run(Settings settings) {
    return run(settings, false, _ -> {});
  }

  public static Report runAll(Settings settings) {
    return run(settings, true, _ -> {});
  }

  /** The observer sees the grid before it starts, and may listen to its log or its network. */
  public static Report run(Settings settings, boolean all, Consumer<Grid> observer) {
    Chaos chaos = new Chaos(settings, all);
    observer.accept(chaos.grid);
    return chaos.play();
  }

  /** Most casual peers are behind NAT. */
  private static void connect(Host host) {
    int index = host.machine().index();
    host.machine().setSteady(index < STEADY_PEERS);
    host.connect(Daemon.Terms.volunteer(100, index >= STEADY_PEERS && index % 10 != 0));
  }

  private Report play() {
    // Wrong booleans agree, so more than f liars would be outside the promise. A shunned owner
    // keeps no jobs, so the smallest grids have none to spare.
    int liars =
        grid.fleet().peers() < Settings.keepers(settings.collusion()) + 4
            ? 0
            : settings.collusion();
    if (all) {
      List<Host> bloc = grid.pick(liars, it -> !hasLines || it.machine().index() < STEADY_PEERS);
      castAnyLies(bloc);
      if (hasLines) {
        bloc.forEach(host -> Cast.falseGoBetween(host, random.nextLong(faultPhaseMs / 2)));
      }
      limitHosts();
    } else {
      grid.pick(random.nextInt(liars + 1), _ -> true)
          .forEach(host -> {
            Misconduct.lie(host, random.nextBoolean() ? 1 : 0.02, 0);
            Cast.alone(host, random.nextBoolean() ? Lie.WITHHELD_BYTES : Lie.FALSE_BYTES, 0);
          });
    }
    grid.start();
    int jobs = random.nextInt(2, 7);
    for (int i = 0; i < jobs; i++) {
      world.after(i == 0 ? 0 : random.nextLong(faultPhaseMs * 3 / 4), () -> submit(jobs));
    }
    if (all && settings.seed() % SEEDS_PER_MESH == 0) {
      world.after(faultPhaseMs / 2, this::submitMesh);
    }
    for (int i = random.nextInt(4, 20); i > 0; i--) {
      faults.later(random.nextLong(faultPhaseMs), trouble::inject);
    }
    for (int i = all ? random.nextInt(2, 10) : 0; i > 0; i--) {
      faults.later(random.nextLong(faultPhaseMs), trouble::strain);
    }
    world.runFor(faultPhaseMs);
    faults.heal();
    long healedMs = world.nowMs();
    boolean isFinished = grid.finish(HEALED_LIMIT_MS);
    long recoveryMs = world.nowMs() - healedMs;
    // A stranding takes time and restarts peers, so it could rescue a job that is stuck.
    Optional<Violation> stranded =
        all && isFinished && random.nextInt(3) == 0
            ? new Stranding(grid, faults, random).play(settings.collusion())
            : Optional.empty();
    world.runFor(AFTERMATH_MS);
    Report report = grid.report(all ? "chaos-all" : "chaos");
    report.put("finished_s_after_healing", recoveryMs / 1000.0);
    report.add("not_final", grid.orders().stream().filter(Order::hasNotFinalOutcome).count());
    stranded.ifPresent(report::broken);
    for (Order order : grid.orders()) {
      if (!order.isSaved()) {
        report.broken(new Violation(Violation.Kind.SHUT_OUT, order.toString(), "never saved"));
      }
    }
    return report;
  }

  /** The seed picks the first lie, so that a run of seeds goes through every kind. */
  private void castAnyLies(List<Host> bloc) {
    Set<Lie> lies = EnumSet.of(LIES.get(Math.floorMod(settings.seed(), LIES.size())));
    random.ints(random.nextInt(3), 0, LIES.size()).forEach(i -> lies.add(LIES.get(i)));
    if (!bloc.isEmpty()) {
      Cast.bloc(bloc, lies, random.nextBoolean() ? 0 : random.nextLong(faultPhaseMs));
    }
  }

  /** A quarter of the machines are too small for the hungrier jobs. */
  private void limitHosts() {
    grid.pick(grid.fleet().peers() / 4, _ -> true).forEach(it -> it.machine().heap().setMib(512));
    if (random.nextBoolean()) {
      KeeperLimits.Load usual = KeeperLimits.DEFAULT.perKeeper();
      KeeperLimits.Load few =
          new KeeperLimits.Load(random.nextInt(1, 4), usual.records(), usual.bytes());
      grid.setLimits(new KeeperLimits(KeeperLimits.DEFAULT.perResearcher(), few));
    }
  }

  /** A graph that is wide and fine enough to be tiled, and a fault just as it starts. */
  private void submitMesh() {
    List<Shape> shapes = List.of(Shape.COLUMNS, Shape.STENCIL, Shape.SCATTERED, Shape.WIDE_ROUNDS);
    int width = 3 * grid.fleet().peers();
    JobSpec spec =
        Graphs.rows(shapes.get(random.nextInt(shapes.size())), width, 1 + MESH_CELLS / width, 3)
            .withTailUpToMs(random.nextInt(3, 2000))
            .withSalt(random.nextLong());
    grid.newResearcher(0)
        .submit(spec, settings.collusion())
        .whenSaved(() -> faults.later(0, trouble::inject));
  }

  /** Together the jobs keep the grid busy for about as long as the faults go on. */
  private void submit(int jobs) {
    Shape shape = SHAPES.get(random.nextInt(SHAPES.size()));
    double cpuMs = grid.offered().now() * faultPhaseMs / jobs / (settings.collusion() + 1);
    int leaves = shape == Shape.CHAIN ? random.nextInt(1, 100) : random.nextInt(300, 1500);
    int leafMs = (int) Math.clamp(cpuMs / leaves / 2, 1, shape == Shape.CHAIN ? 200 : 2000);
    JobSpec spec =
        JobSpec.of(shape, leaves, leafMs)
            .withTailUpToMs(leafMs * random.nextInt(1, 15))
            .withSalt(random.nextLong());
    Researcher researcher =
        grid.newResearcher(random.nextInt(grid.fleet().campuses()))
            .needing(all ? NEEDS_MIB.get(random.nextInt(NEEDS_MIB.size())) : 0);
    // From the salt, so that the seed's other draws stay as they are.
    if (all && Math.floorMod(spec.salt(), 3) == 0) {
      researcher.shipping(new JobFiles(4096, 1 + Math.floorMod(spec.salt(), MAX_INPUT_BYTES)));
    }
    Order order = researcher.submit(spec, settings.collusion());
    order.whenClosed(() -> {
      if (all && order.chain().outcome() == null) {
        researcher.resume(order, settings.collusion(), true);
      }
    });
    order.whenSaved(() -> {
      if (random.nextInt(3) == 0) {
        faults.later(0, trouble::inject);
      }
      if (random.nextInt(8) == 0) {
        world.after(random.nextLong(faultPhaseMs / 2), order::cancel);
      }
    });
  }
}
