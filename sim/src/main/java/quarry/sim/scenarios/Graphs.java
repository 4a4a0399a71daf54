package quarry.sim.scenarios;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import quarry.sim.grid.Daemon;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.history.Report;
import quarry.sim.history.Spread;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Costs;
import quarry.sim.world.Geography;
import quarry.sim.world.Machine;
import quarry.sim.world.World;

/**
 * Jobs of dependent tasks, each alone on an idle grid whose messages and signatures cost what real
 * ones do. From 32 peers on, the grid has 256 cores in four sites.
 */
public final class Graphs {
  private static final int USUAL_PEERS = 64;
  private static final int WIDE_AREA_PEERS = 32;
  private static final int CORES = 256;
  private static final int MBIT_PER_S = 1000;
  private static final long QUIET_MS = 15_000;
  private static final long LIMIT_MS = 600_000;

  private static final int[][] ROUND_TRIPS_MS = {
    {0, 20, 50, 80}, {20, 0, 35, 65}, {50, 35, 0, 40}, {80, 65, 40, 0}
  };

  private static final Geography SITES =
      new Geography() {
        @Override
        public long delayUs(Machine from, Machine to) {
          return 100 + 500L * ROUND_TRIPS_MS[from.campus()][to.campus()];
        }

        @Override
        public long jitterUs(long delayUs) {
          return 200;
        }
      };

  private Graphs() {}

  /** A started grid of so many peers. */
  public static Grid grid(long seed, int peers) {
    World world = new World(seed);
    world.setCosts(Costs.MEASURED);
    world.network().setGeography(SITES);
    int slots = Math.max(1, CORES / peers);
    Fleet fleet =
        peers < WIDE_AREA_PEERS
            ? new Fleet(peers, 1, 1, 1, 1)
            : new Fleet(peers, ROUND_TRIPS_MS.length, slots, slots, 1);
    Grid grid = new Grid(world, fleet);
    grid.hosts().forEach(host -> host.connect(Daemon.Terms.dedicated(MBIT_PER_S)));
    return grid.start();
  }

  public static JobSpec rows(Shape shape, int width, int rows, int cellMs) {
    return JobSpec.of(shape, width * rows, cellMs).withDepth(rows);
  }

  public static Report run(Settings settings) {
    Grid grid = grid(settings.seed(), settings.peersOr(USUAL_PEERS));
    int cores = grid.hosts().stream().mapToInt(Host::slots).sum();
    Map<String, Object> figures = new LinkedHashMap<>();
    for (JobSpec spec :
        List.of(
            rows(Shape.STENCIL, cores / 2, 20, 500),
            rows(Shape.WIDE_ROUNDS, cores / 2, 20, 500),
            rows(Shape.STENCIL, cores / 2, 20, 50),
            rows(Shape.WIDE_ROUNDS, cores / 2, 20, 50),
            rows(Shape.COLUMNS, 8 * cores, 1, 50),
            rows(Shape.WIDE, 8 * cores, 1, 50),
            rows(Shape.BINARY, 64 * cores, 1, 5),
            rows(Shape.STENCIL, 16 * cores, 8, 2),
            rows(Shape.SCATTERED, 16 * cores, 8, 2))) {
      String name =
          "%s_%dx%d_%dms"
              .formatted(
                  spec.shape(), spec.leaves() / spec.depth(), spec.depth(), spec.leafUs() / 1000);
      figures.put(name.toLowerCase(Locale.ROOT), time(grid, spec, settings.collusion(), cores));
    }
    Report report = grid.report("graphs");
    figures.forEach(report::put);
    return report.note("Each job is submitted once from each site. Times are medians.");
  }

  private static Map<String, Double> time(Grid grid, JobSpec spec, int collusion, int cores) {
    List<Double> timesS = new ArrayList<>();
    for (int trial = 0; trial < ROUND_TRIPS_MS.length; trial++) {
      grid.world().runFor(QUIET_MS);
      Order order =
          grid.newResearcher(trial % grid.fleet().campuses())
              .submit(spec.withSalt(grid.orders().size()), collusion);
      grid.world().runUntil(order::isClosed, LIMIT_MS);
      timesS.add(order.tookMs() / 1000.0);
    }
    double tookS = Spread.of(timesS).p50();
    long workUs = (collusion + 1) * spec.answer().cpuUs();
    Map<String, Double> figures = new LinkedHashMap<>();
    figures.put("took_s", tookS);
    figures.put("ideal_s", Math.max(workUs / cores, spec.answer().criticalPathUs()) / 1e6);
    figures.put("tasks_per_s", spec.leaves() / tookS);
    return figures;
  }
}
