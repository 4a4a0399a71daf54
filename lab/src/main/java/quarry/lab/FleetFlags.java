package quarry.lab;

import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quarry.cli.Problem;
import quarry.sim.scenarios.fleet.FleetOptions;
import quarry.sim.scenarios.fleet.FleetOptions.Ingredient;

/** The options of the scenario {@code fleet}. */
final class FleetFlags {
  private static final long MAX_LENGTH_S = 86_400;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "How long jobs keep coming (default: 10m).")
  private Duration duration = Duration.ofMillis(FleetOptions.USUAL.lengthMs());

  @Option(
      names = "--bell-at",
      paramLabel = "TIME",
      description = "When a sixth of the peers sleep (default: after three fifths).")
  private @Nullable Duration bellAt;

  @Option(
      names = "--cut-at",
      paramLabel = "TIME",
      description = "When the largest campus is cut off for two minutes (default: never).")
  private @Nullable Duration cutAt;

  @Option(
      names = "--without",
      split = ",",
      paramLabel = "PART",
      description =
          "Leave out bell, churn, liars, wasters, code, inputs, rounds, nat, jobs or drain.")
  private @Nullable Set<Ingredient> without;

  FleetOptions options() {
    long lengthS = duration.toSeconds();
    long leastS = FleetOptions.MIN_LENGTH_MS / 1000;
    Problem.requireRange("--duration, in seconds,", lengthS, leastS, MAX_LENGTH_S);
    FleetOptions options = FleetOptions.lasting(1000 * lengthS);
    if (bellAt != null) {
      Problem.requireRange("--bell-at, in seconds,", bellAt.toSeconds(), 1, lengthS - 1);
      options = options.withBellAt(bellAt.toMillis());
    }
    if (cutAt != null) {
      Problem.requireRange("--cut-at, in seconds,", cutAt.toSeconds(), 1, lengthS - 1);
      options = options.withCutAt(cutAt.toMillis());
    }
    return without == null ? options : options.leavingOut(without);
  }
}
