package quarry.sim.scenarios;

import java.util.List;
import java.util.function.Consumer;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.history.Report;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/** The same three jobs, one after another, on a sound grid and on two with 5% bad peers. */
public final class Stragglers {
  private static final int USUAL_PEERS = 100;
  private static final int LEAF_MS = 500;
  private static final int LEAVES_PER_PEER = 60;
  private static final long LIMIT_MS = 3_600_000;

  private Stragglers() {}

  /** The report's other figures are those of the grid with hoarders. */
  public static Report run(Settings settings) {
    Grid usual = play(settings, _ -> {});
    Grid slow = play(settings, host -> host.machine().setSpeed(Hazards.STRAGGLER_SPEED));
    Grid hoarding = play(settings, Misconduct::hoard);
    return hoarding
        .report("stragglers")
        .include(slow.report("stragglers"))
        .add("faults_injected", 2L * badPeers(usual))
        .put("usual_s", usual.orders().stream().map(order -> order.tookMs() / 1000.0).toList())
        .put("time_over_usual_slow", worstRatio(slow, usual))
        .put("time_over_usual_hoarders", worstRatio(hoarding, usual));
  }

  private static Grid play(Settings settings, Consumer<Host> flaw) {
    Grid grid = new Grid(settings.seed(), Fleet.uniform(settings.peersOr(USUAL_PEERS)));
    grid.pick(badPeers(grid), _ -> true).forEach(flaw);
    grid.start();
    for (Shape shape : List.of(Shape.BINARY, Shape.SKEWED, Shape.WIDE)) {
      JobSpec spec = JobSpec.of(shape, LEAVES_PER_PEER * grid.fleet().peers(), LEAF_MS);
      grid.newResearcher(0).submit(spec, settings.collusion());
      grid.finish(LIMIT_MS);
    }
    return grid;
  }

  private static int badPeers(Grid grid) {
    return (int) Math.ceil(Hazards.STRAGGLER_SHARE * grid.fleet().peers());
  }

  private static double worstRatio(Grid flawed, Grid usual) {
    double worst = 0;
    for (int i = 0; i < usual.orders().size(); i++) {
      Order order = flawed.orders().get(i);
      worst = Math.max(worst, (double) order.tookMs() / usual.orders().get(i).tookMs());
    }
    return worst;
  }
}
