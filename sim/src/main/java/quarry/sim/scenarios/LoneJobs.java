package quarry.sim.scenarios;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.history.Report;
import quarry.sim.history.Spread;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.World;

/** How soon one job gets the cores that it can use, in an idle grid and in a full one. */
public final class LoneJobs {
  private static final int USUAL_PEERS = 64;

  /** Smaller grids are one site of one-core machines. */
  private static final int WIDE_AREA_PEERS = 32;

  private static final int SITES = 4;
  private static final int SLOTS = 4;
  private static final int TRIALS = 5;
  private static final int LEAF_MS = 50;
  private static final int LEAVES_PER_CORE = 6;
  private static final int ROUNDS = 6;
  private static final int LARGE_JOBS = 100;
  private static final int SMALL_TRIALS = 8;

  /** Long enough for links that only a job needed to close. */
  private static final long QUIET_MS = 70_000;

  private static final long SETTLE_MS = 15_000;
  private static final long SAMPLE_MS = 5;
  private static final long LIMIT_MS = 300_000;

  private final Settings settings;
  private final Grid grid;
  private final World world;
  private final int cores;
  private int jobs;

  private LoneJobs(Settings settings) {
    this.settings = settings;
    int peers = settings.peersOr(USUAL_PEERS);
    Fleet fleet =
        peers < WIDE_AREA_PEERS
            ? new Fleet(peers, 1, 1, 1, 1)
            : new Fleet(peers, SITES, SLOTS, SLOTS, 1);
    grid = new Grid(settings.seed(), fleet).start();
    world = grid.world();
    cores = grid.hosts().stream().mapToInt(Host::slots).sum();
  }

  /** Jobs of a third of a second for each core, one at a time. */
  public static Report fill(Settings settings) {
    LoneJobs run = new LoneJobs(settings);
    Map<String, Object> figures = new LinkedHashMap<>();
    for (Shape shape : List.of(Shape.BINARY, Shape.SKEWED, Shape.WIDE, Shape.ROUNDS)) {
      figures.put(shape.name().toLowerCase(Locale.ROOT), run.alone(shape));
    }
    Report report = run.grid.report("fill");
    figures.forEach(report::put);
    return report.note(
        "The aim is 1.25 x ((f + 1) x CPU / cores + span) + 1 s. Figures are medians.");
  }

  /** A small job alone, and then behind a hundred large ones of its own researcher or another. */
  public static Report behind(Settings settings) {
    LoneJobs run = new LoneJobs(settings);
    Researcher flooder = run.grid.newResearcher(0);
    Spread alone = run.small(flooder);
    for (int job = 0; job < LARGE_JOBS; job++) {
      JobSpec large = JobSpec.of(Shape.BINARY, 40 * run.cores, 500).withTailUpToMs(30_000);
      run.submit(flooder, large).takingNoForAnAnswer();
    }
    run.world.runFor(SETTLE_MS * Math.max(1, 256 / run.cores));
    Spread own = run.small(flooder);
    Spread others = run.small(run.grid.newResearcher(0));
    run.grid.orders().stream().filter(order -> !order.isClosed()).forEach(Order::cancel);
    run.grid.finish(LIMIT_MS);
    return run.grid
        .report("small-behind")
        .put("alone_s", alone)
        .put("behind_its_researchers_s", own)
        .put("behind_anothers_s", others)
        .note("The aim is twice the time alone, plus 1 s. Goodput leaves out the cancelled jobs.");
  }

  private Map<String, Double> alone(Shape shape) {
    JobSpec spec = JobSpec.of(shape, LEAVES_PER_CORE * cores, LEAF_MS);
    spec = shape == Shape.ROUNDS ? spec.withDepth(ROUNDS) : spec;
    List<Double> fillsS = new ArrayList<>();
    List<Double> timesS = new ArrayList<>();
    for (int trial = 0; trial < TRIALS; trial++) {
      world.runFor(QUIET_MS);
      Order order = submit(grid.newResearcher(trial % grid.fleet().campuses()), spec);
      fillsS.add(fillS(order));
      world.runUntil(order::isClosed, LIMIT_MS);
      timesS.add(order.tookMs() / 1000.0);
    }
    double workS = (settings.collusion() + 1) * spec.answer().cpuUs() / 1e6;
    Map<String, Double> figures = new LinkedHashMap<>();
    figures.put("half_full_s", Spread.of(fillsS).p50());
    figures.put("took_s", Spread.of(timesS).p50());
    figures.put("aim_s", 1.25 * (workS / cores + spec.answer().criticalPathUs() / 1e6) + 1);
    return figures;
  }

  /** From the first step until half the cores are busy, or else until the end. */
  private double fillS(Order order) {
    world.runUntil(() -> busyCores() > 0, LIMIT_MS);
    long fromMs = world.nowMs();
    while (2 * busyCores() < cores && !order.isClosed() && order.tookMs() < LIMIT_MS) {
      world.runFor(SAMPLE_MS);
    }
    return (world.nowMs() - fromMs) / 1000.0;
  }

  private int busyCores() {
    return grid.hosts().stream().mapToInt(host -> host.machine().runningSteps()).sum();
  }

  /** Each has 0.1 s of work for each of up to 64 cores. */
  private Spread small(Researcher researcher) {
    List<Double> timesS = new ArrayList<>();
    for (int trial = 0; trial < SMALL_TRIALS; trial++) {
      Order order = submit(researcher, JobSpec.of(Shape.BINARY, 2 * Math.min(cores, 64), LEAF_MS));
      world.runUntil(order::isClosed, LIMIT_MS);
      timesS.add(order.tookMs() / 1000.0);
      world.runFor(SETTLE_MS / 3);
    }
    return Spread.of(timesS);
  }

  private Order submit(Researcher researcher, JobSpec spec) {
    return researcher.submit(spec.withSalt(jobs++), settings.collusion());
  }
}
