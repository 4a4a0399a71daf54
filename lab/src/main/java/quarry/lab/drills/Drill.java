package quarry.lab.drills;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import quarry.lab.script.RealScenario;
import quarry.runtime.job.RefusedJob;

/**
 * The part of a scenario that no script can hold, as it depends on what the grid does: whom a job's
 * keepers are, or when a record is gone. It sees the whole fleet, so that must be on one machine.
 */
public interface Drill {
  /** Runs beside the script. Each of its waits has a limit, and the run lasts until it returns. */
  void play(Stage stage) throws IOException, InterruptedException, RefusedJob;

  /** Whether the scenario is nothing without its drill. That of the sleepers only watches. */
  static boolean isNeededBy(RealScenario scenario) {
    return of(scenario) != null && scenario != RealScenario.SLEEPERS;
  }

  static @Nullable Drill of(RealScenario scenario) {
    return switch (scenario) {
      case SLEEPERS -> Sleepers::play;
      case STRAGGLERS -> Stragglers::play;
      case WIDE_JOIN -> WideJoin::play;
      case PAIRS -> Pairs::succession;
      case EVERY_PAIR -> Pairs::everyPair;
      case RETENTION -> Retention::play;
      case GATEWAYS -> Gateways::play;
      case MIXED_JVMS -> MixedJvms::play;
      default -> null;
    };
  }
}
