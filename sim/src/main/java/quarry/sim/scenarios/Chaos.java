package quarry.sim.scenarios;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import quarry.sim.faults.Faults;
import quarry.sim.faults.Misconduct;
import quarry.sim.faults.RandomFaults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.history.Report;
import quarry.sim.history.Violation;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.liars.Cast;
import quarry.sim.liars.Lie;
import quarry.sim.world.World;

/**
 * A random grid, random jobs and random faults, all from the seed. The faults stay within what the
 * promises cover. Then the grid is healed, and every saved job must finish.
 */
public final class Chaos {
  private static final List<Shape> SHAPES = List.of(Shape.values());
  private static final int MAX_PEERS = 200;
  private static final long HEALED_LIMIT_MS = 1_200_000;

  /** Long enough for stale sleepers and hand-overs to do any harm that they can. */
  private static final long AFTERMATH_MS = 20_000;

  private final Settings settings;
  private final Grid grid;
  private final World world;
  private final RandomGenerator random;
  private final RandomFaults trouble;
  private final Faults faults;
  private final long faultPhaseMs;

  private Chaos(Settings settings) {
    this.settings = settings;
    random = new SplittableRandom(~settings.seed());
    int least = Settings.keepers(settings.collusion());
    int drawn = (int) (least * StrictMath.pow((MAX_PEERS + 1.0) / least, random.nextDouble()));
    int peers = settings.peers() == 0 ? drawn : settings.peers();
    int campuses = random.nextInt(1, Math.min(12, peers / 2) + 1);
    grid = new Grid(settings.seed(), new Fleet(peers, campuses, 1, random.nextInt(1, 5), 1.5));
    world = grid.world();
    grid.judgeVotes();
    faults = new Faults(grid);
    trouble = new RandomFaults(grid, faults);
    faultPhaseMs = random.nextLong(20_000, 90_000);
  }

  public static Report run(Settings settings) {
    return run(settings, _ -> {});
  }

  /** The observer sees the grid before it starts, and may listen to its log or its network. */
  public static Report run(Settings settings, Consumer<Grid> observer) {
    Chaos chaos = new Chaos(settings);
    observer.accept(chaos.grid);
    return chaos.play();
  }

  private Report play() {
    // Wrong booleans agree, so more than f liars would be outside the promise. A shunned owner
    // keeps no jobs, so the smallest grids have none to spare.
    int liars =
        grid.fleet().peers() < Settings.keepers(settings.collusion()) + 4
            ? 0
            : settings.collusion();
    grid.pick(random.nextInt(liars + 1), _ -> true)
        .forEach(host -> {
          Misconduct.lie(host, random.nextBoolean() ? 1 : 0.02, 0);
          Cast.alone(host, random.nextBoolean() ? Lie.WITHHELD_BYTES : Lie.FALSE_BYTES, 0);
        });
    grid.start();
    int jobs = random.nextInt(2, 7);
    for (int i = 0; i < jobs; i++) {
      world.after(i == 0 ? 0 : random.nextLong(faultPhaseMs * 3 / 4), () -> submit(jobs));
    }
    for (int i = random.nextInt(4, 20); i > 0; i--) {
      faults.later(random.nextLong(faultPhaseMs), trouble::inject);
    }
    world.runFor(faultPhaseMs);
    faults.heal();
    long healedMs = world.nowMs();
    grid.finish(HEALED_LIMIT_MS);
    long recoveryMs = world.nowMs() - healedMs;
    world.runFor(AFTERMATH_MS);
    Report report = grid.report("chaos").put("finished_s_after_healing", recoveryMs / 1000.0);
    for (Order order : grid.orders()) {
      if (!order.isSaved()) {
        report.broken(new Violation(Violation.Kind.SHUT_OUT, order.toString(), "never saved"));
      }
    }
    return report;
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
    Order order =
        grid.newResearcher(random.nextInt(grid.fleet().campuses()))
            .submit(spec, settings.collusion());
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
