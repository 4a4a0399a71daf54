package quarry.sim.scenarios;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import quarry.model.Cuts;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.history.Report;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.liars.Cast;
import quarry.sim.liars.Lie;

/**
 * The time that one liar adds to a job alone on a grid, for every lie. The aim is at most half the
 * job's time, one of its longest steps and three seconds. The job's time is taken on a grid without
 * that peer, since nobody is owed its core.
 */
public final class LiarDelay {
  private static final int USUAL_PEERS = 16;
  private static final long SLACK_MS = 3_000;
  private static final long LIMIT_MS = 3_600_000;

  private final Settings settings;
  private final int peers;
  private final Report report;

  private LiarDelay(Settings settings) {
    this.settings = settings;
    peers = settings.peersOr(USUAL_PEERS);
    report = new Report("liar-delay", peers, settings.seed());
  }

  public static Report run(Settings settings) {
    Map<String, Consumer<Host>> flaws = new LinkedHashMap<>();
    flaws.put("hoarder", Misconduct::hoard);
    for (Lie lie : Lie.values()) {
      flaws.put(lie.name().toLowerCase(Locale.ROOT), host -> Cast.alone(host, lie, 0));
    }
    return run(settings, flaws);
  }

  /** Each flaw is tried on any peer, and on the job's first keeper. */
  static Report run(Settings settings, Map<String, Consumer<Host>> flaws) {
    return new LiarDelay(settings).measure(flaws);
  }

  private Map<String, JobSpec> jobs() {
    Map<String, JobSpec> jobs = new LinkedHashMap<>();
    jobs.put("tree", JobSpec.of(Shape.BINARY, 64 * peers, 50));
    jobs.put("spine", JobSpec.of(Shape.SPINE, 40 * peers, 200));
    jobs.put("rounds", JobSpec.of(Shape.ROUNDS, 20 * peers, 100));
    jobs.put("long", JobSpec.of(Shape.WIDE, peers, 10_000));
    jobs.put("data", JobSpec.of(Shape.BULKY, 16 * peers, 200));
    return jobs;
  }

  private Report measure(Map<String, Consumer<Host>> flaws) {
    Map<String, Double> usualS = new LinkedHashMap<>();
    Map<String, Double> boundS = new LinkedHashMap<>();
    Map<String, Map<String, Double>> addedS = new LinkedHashMap<>();
    List<String> over = new ArrayList<>();
    jobs()
        .forEach((job, spec) -> {
          long usualMs = play(spec, peers - 1, _ -> {}, false);
          long boundMs = usualMs / 2 + Math.max(Cuts.STEP_MS, spec.maxLeafUs() / 1000) + SLACK_MS;
          usualS.put(job, usualMs / 1000.0);
          boundS.put(job, boundMs / 1000.0);
          flaws.forEach((name, flaw) -> {
            for (boolean keeps : List.of(false, true)) {
              String liar = keeps ? name + " as first keeper" : name;
              long addedMs = play(spec, peers, flaw, keeps) - usualMs;
              addedS.computeIfAbsent(liar, _ -> new LinkedHashMap<>()).put(job, addedMs / 1000.0);
              report.atLeast("most_added_over_bound", (double) addedMs / boundMs);
              if (addedMs > boundMs) {
                over.add(liar + ": " + job);
              }
            }
          });
        });
    return report
        .put("usual_s", usualS)
        .put("bound_s", boundS)
        .put("added_s", addedS)
        .put("over_bound", over);
  }

  /** The one machine that the operator vouches for gets the first seat. */
  private long play(JobSpec spec, int size, Consumer<Host> flaw, boolean keeps) {
    Grid grid = Grid.fast(settings.seed(), Fleet.uniform(size), i -> i == (keeps ? size - 1 : 0));
    Host liar = grid.hosts().getLast();
    flaw.accept(liar);

    Order order = grid.start().newResearcher(0).submit(spec, settings.collusion(), List.of(liar));
    order.whenSaved(() -> {
      boolean isFirst = order.chain().committee().peers().getFirst().equals(liar.machine().id());
      report.add("runs_as_first_keeper", isFirst ? 1 : 0);
    });
    grid.finish(LIMIT_MS);

    report.include(grid.report("liar-delay"));
    return order.tookMs();
  }
}
