package quarry.sim.scenarios;

import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Researcher;
import quarry.sim.history.Report;
import quarry.sim.history.Spread;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Machine;

/** A stream of small jobs, halfway through which one of the peers that keep them fails. */
public final class KeeperFault {
  private static final int USUAL_PEERS = 12;
  private static final int JOBS = 2_000;
  private static final int MEAN_GAP_MS = 33;
  private static final long LIMIT_MS = 300_000;

  private KeeperFault() {}

  public static Report run(Settings settings) {
    Report report = new Report("keeper-fault", settings.peersOr(USUAL_PEERS), settings.seed());
    stream(settings, report, "no_fault_s", _ -> {});
    stream(settings, report, "killed_s", Machine::crash);
    stream(settings, report, "frozen_s", machine -> machine.pause(Machine.SleepClock.LEAPS));
    return report.note("The aim for p99 is 1.25 times that with no fault.");
  }

  private static void stream(
      Settings settings, Report report, String key, Consumer<Machine> fault) {
    Grid grid =
        new Grid(settings.seed(), new Fleet(settings.peersOr(USUAL_PEERS), 1, 1, 1, 1)).start();
    RandomGenerator random = new SplittableRandom(settings.seed());
    Researcher researcher = grid.newResearcher(0).through(grid.hosts().subList(0, 2));
    for (int job = 0; job < JOBS; job++) {
      if (job == JOBS / 2) {
        fault.accept(grid.hosts().getLast().machine());
      }
      JobSpec spec = JobSpec.of(Shape.BINARY, 1 << random.nextInt(4), 5).withSalt(job);
      researcher.submit(spec, settings.collusion());
      grid.world().runFor(Math.round(MEAN_GAP_MS * random.nextExponential()));
    }
    grid.finish(LIMIT_MS);
    report
        .include(grid.report(key))
        .put(key, Spread.of(grid.orders().stream().map(it -> it.tookMs() / 1000.0).toList()));
  }
}
