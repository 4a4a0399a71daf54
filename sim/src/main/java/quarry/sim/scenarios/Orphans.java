package quarry.sim.scenarios;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.history.Report;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Node;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Machine;
import quarry.wire.LoanMessage;
import quarry.wire.Task;

/** Hosts of waiting joins vanish, each together with the peer that lent it the task. */
public final class Orphans {
  private static final int USUAL_PEERS = 100;
  private static final int WIDTH = 10_000;
  private static final int SPINE_KILLS = 5;
  private static final long LIMIT_MS = 3_600_000;

  private record Loan(Machine lender, Machine thief) {}

  private final Grid grid;
  private final Faults faults;
  private final Order order;

  /** The latest loan of each task whose hosts may be killed. */
  private final Map<Task, Loan> loans = new LinkedHashMap<>();

  private final Map<Task, Integer> runsOfLeaves = new LinkedHashMap<>();

  private Orphans(Settings settings, JobSpec spec, Predicate<Node> target, RecoveryScheme scheme) {
    grid = new Grid(settings.seed(), Fleet.uniform(settings.peersOr(USUAL_PEERS))).start();
    faults = new Faults(grid);
    scheme.install(grid);
    grid.world()
        .network()
        .filter((from, to, message) -> {
          LoanMessage loan = message.getWork().getLoan();
          Node node = loan.hasLend() ? Node.of(loan.getLend().getTask()) : null;
          if (node != null && target.test(node)) {
            loans.put(loan.getLend().getTask(), new Loan(from, to));
          }
          return true;
        });
    grid.engine()
        .listen((_, _, task) -> {
          Node node = Node.of(task);
          if (node != null && node.op() == Node.Op.LEAF) {
            runsOfLeaves.merge(task, 1, Integer::sum);
          }
        });
    order = grid.newResearcher(0).submit(spec, settings.collusion());
  }

  /** The report's other figures are those of the wide join. */
  public static Report run(Settings settings) {
    Report report = wide(settings);
    report.put("rework_wide", report.number("rework"));
    for (int depth : List.of(10, 40)) {
      Report spine = spine(settings, depth);
      report.include(spine);
      report.put("rework_depth_" + depth, spine.number("rework"));
      report.put("time_over_usual_depth_" + depth, spine.number("time_over_usual"));
      report.atLeast("rework", spine.number("rework"));
    }
    return report.note("rework is the worst of three runs, each on its own grid.");
  }

  /** The same deaths under each way of recovering. */
  public static Report compare(Settings settings) {
    Report report = new Report("recoveries", settings.peersOr(USUAL_PEERS), settings.seed());
    for (RecoveryScheme scheme : RecoveryScheme.values()) {
      String name = scheme.name().toLowerCase(Locale.ROOT);
      Map<String, Report> runs = new LinkedHashMap<>();
      runs.put("wide", wide(settings, scheme));
      runs.put("depth_10", spine(settings, 10, scheme));
      runs.put("depth_40", spine(settings, 40, scheme));
      runs.forEach((shape, run) -> {
        report.include(run);
        report.put("rework_" + shape + "_" + name, run.number("rework"));
      });
    }
    return report;
  }

  /** The holder of a 10,000-wide join and its lender vanish when 90% of its children have run. */
  public static Report wide(Settings settings) {
    return wide(settings, RecoveryScheme.HOMES);
  }

  private static Report wide(Settings settings, RecoveryScheme scheme) {
    JobSpec spec = JobSpec.of(Shape.LENT_WIDE, WIDTH, leafMs(settings));
    Orphans run = new Orphans(settings, spec, node -> node.op() == Node.Op.WIDE, scheme);
    run.killPairAt(0.9);
    Map<Task, Integer> before = new LinkedHashMap<>(run.runsOfLeaves);
    Report report = run.finish(new Orphans(settings, spec, _ -> false, scheme));
    int needed = settings.collusion() + 1;
    long again =
        before.entrySet().stream()
            .filter(e -> run.order.books().runsOf(e.getKey()) > Math.max(needed, e.getValue()))
            .count();
    return report.put("finished_children_run_again", (double) again / before.size());
  }

  /** Five times during the job, a host of the spine and its lender vanish. */
  public static Report spine(Settings settings, int depth) {
    return spine(settings, depth, RecoveryScheme.HOMES);
  }

  private static Report spine(Settings settings, int depth, RecoveryScheme scheme) {
    JobSpec spec = JobSpec.of(Shape.SPINE, WIDTH, 3 * leafMs(settings)).withDepth(depth);
    Orphans run = new Orphans(settings, spec, node -> node.op() == Node.Op.SPINE, scheme);
    for (int kill = 1; kill <= SPINE_KILLS; kill++) {
      run.killPairAt(kill / (SPINE_KILLS + 1.0));
    }
    return run.finish(new Orphans(settings, spec, _ -> false, scheme));
  }

  /** Keeps the wide join at about 40 s on a grid of any size. */
  private static int leafMs(Settings settings) {
    return Math.clamp(2L * settings.peersOr(USUAL_PEERS), 50, 10_000);
  }

  private void killPairAt(double shareDone) {
    grid.world().runUntil(() -> runsOfLeaves.size() >= shareDone * WIDTH, LIMIT_MS);
    List<Loan> live = new ArrayList<>(loans.values());
    live.removeIf(loan -> !loan.thief().isUp());
    if (live.stream().anyMatch(loan -> loan.lender().isUp())) {
      live.removeIf(loan -> !loan.lender().isUp());
    }
    if (live.isEmpty()) {
      throw new IllegalStateException("no living peer holds a join");
    }
    Loan loan = live.get(grid.world().newRandom().nextInt(live.size()));
    for (Machine machine : List.of(loan.thief(), loan.lender())) {
      if (machine.isUp()) {
        faults.replace(grid.hostOf(machine), true);
      }
    }
  }

  private Report finish(Orphans twin) {
    grid.finish(LIMIT_MS);
    twin.grid.finish(LIMIT_MS);
    return grid.report("orphans")
        .put("rework", Rework.of(grid.orders(), twin.grid.orders()))
        .put("time_over_usual", (double) order.tookMs() / twin.order.tookMs());
  }
}
