package quarry.sim.scenarios;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quarry.core.identity.OwnerId;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.history.Report;
import quarry.sim.history.Spread;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/**
 * On whole peers, one researcher fills the grid with 100 jobs. The others submit one large job
 * each, and then newcomers submit small ones. The large jobs are cancelled at the end.
 */
public final class FairShares {
  private static final int USUAL_PEERS = 16;
  private static final int FLOOD_JOBS = 100;
  private static final int SMALL_JOBS = 30;
  private static final long FILL_MS = 10_000;
  private static final long SETTLE_MS = 15_000;
  private static final long MEASURED_MS = 60_000;
  private static final long SAMPLE_MS = 100;
  private static final long SMALL_JOB_MS = 10_000;
  private static final long LARGE_JOB_MS = 2_000_000;
  private static final long LIMIT_MS = 300_000;
  private static final JobSpec LEAVES = JobSpec.of(Shape.BINARY, 1, 50).withTailUpToMs(30_000);

  private final Settings settings;
  private final Grid grid;
  private final int researchers;
  private int jobs;

  private FairShares(Settings settings) {
    this.settings = settings;
    int peers = settings.peersOr(USUAL_PEERS);
    Fleet fleet = peers <= 4 * USUAL_PEERS ? Fleet.uniform(peers) : Fleet.volunteers(peers);
    grid = Grid.fast(settings.seed(), fleet).start();
    researchers = Math.clamp(peers / 50, 5, 200);
  }

  public static Report run(Settings settings) {
    return new FairShares(settings).run();
  }

  private Report run() {
    Researcher flooder = grid.newResearcher(0);
    for (int job = 0; job < FLOOD_JOBS; job++) {
      submit(flooder, LARGE_JOB_MS / 10).takingNoForAnAnswer();
    }
    grid.world().runFor(FILL_MS);
    List<Researcher> others = new ArrayList<>();
    for (int i = 1; i < researchers; i++) {
      others.add(grid.newResearcher(i % grid.fleet().campuses()));
      submit(others.getLast(), LARGE_JOB_MS);
    }
    grid.world().runFor(SETTLE_MS);
    Map<OwnerId, Double> shares = sampleShares();
    List<Double> theirs = others.stream().map(who -> shares.getOrDefault(id(who), 0.0)).toList();
    List<Double> startsS = new ArrayList<>();
    List<Double> slowdowns = new ArrayList<>();
    int smallJobs = grid.fleet().peers() <= 4 * USUAL_PEERS ? SMALL_JOBS : SMALL_JOBS / 5;
    for (int job = 0; job < smallJobs; job++) {
      Order order = submit(grid.newResearcher(0), SMALL_JOB_MS);
      grid.world().runUntil(() -> order.isSaved() && order.books().totals().steps() > 0, LIMIT_MS);
      startsS.add(order.tookMs() / 1000.0);
      grid.world().runUntil(order::isClosed, LIMIT_MS);
      slowdowns.add(slowdown(order));
    }
    grid.orders().stream().filter(order -> !order.isClosed()).forEach(Order::cancel);
    grid.finish(LIMIT_MS);
    return grid.report("flood")
        .put("researchers", researchers)
        .put("least_share", Collections.min(theirs))
        .put("greatest_share", Collections.max(theirs))
        .put("flooder_share", shares.getOrDefault(id(flooder), 0.0))
        .put("small_job_start_s", Spread.of(startsS))
        .put("slowdown", Spread.of(slowdowns))
        .put("slowdown_by_size", Map.of("small", Spread.of(slowdowns)))
        .note(
            "A share counts checks too. Goodput leaves out the cancelled jobs, and means little.");
  }

  /** Each researcher's cores over an equal share. */
  private Map<OwnerId, Double> sampleShares() {
    int cores = grid.hosts().stream().mapToInt(Host::slots).sum();
    double sample = (double) researchers / cores * SAMPLE_MS / MEASURED_MS;
    Map<OwnerId, Double> shares = new HashMap<>();
    for (long ms = 0; ms < MEASURED_MS; ms += SAMPLE_MS) {
      grid.world().runFor(SAMPLE_MS);
      for (Host host : grid.hosts()) {
        host.peer()
            .work()
            .workload()
            .running()
            .forEach(job -> shares.merge(job.researcher(), sample, Double::sum));
      }
    }
    return shares;
  }

  /** The report's own figure knows only the jobs that finished, and so too large a fair share. */
  private double slowdown(Order order) {
    double atShareUs = (double) order.answer().cpuUs() * (researchers + 1) / grid.offered().now();
    return order.tookMs() * 1000.0 / Math.max(atShareUs, (double) order.answer().criticalPathUs());
  }

  private Order submit(Researcher researcher, long msAtFairShare) {
    double cores = grid.offered().now() / researchers;
    int leaves = (int) Math.ceil(cores * (double) msAtFairShare * 1000 / LEAVES.meanLeafUs());
    JobSpec spec =
        new JobSpec(
            Shape.BINARY, leaves, LEAVES.depth(), LEAVES.leafUs(), LEAVES.maxLeafUs(), jobs++);
    return researcher.submit(spec, settings.collusion());
  }

  private static OwnerId id(Researcher researcher) {
    return researcher.machine().identity().owner();
  }
}
