package quarry.sim.scenarios;

import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.NetworkLoad;
import quarry.sim.history.Report;

/** What whole peers cost the network when there is no job, while machines come and go. */
public final class Idle {
  private static final int USUAL_PEERS = 100;

  /** Longer than the links of the start stay open. */
  private static final long WARM_UP_MS = 90_000;

  private static final long MEASURED_MS = 120_000;

  private Idle() {}

  public static Report run(Settings settings) {
    Grid grid = Grid.fast(settings.seed(), Fleet.volunteers(settings.peersOr(USUAL_PEERS))).start();
    new Faults(grid).churn(Hazards.CHURN_PER_HOUR);
    grid.world().runFor(WARM_UP_MS);
    return NetworkLoad.over(grid, MEASURED_MS)
        .addTo(grid.report("idle"))
        .note(
            "Traffic is in and out over 120 s, with 5% churn an hour. Links are those at the end.");
  }
}
