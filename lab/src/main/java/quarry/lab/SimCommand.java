package quarry.lab;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.cli.Exit;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.cli.Table;
import quarry.core.job.Job;
import quarry.lab.drills.Drill;
import quarry.lab.peer.Sites;
import quarry.lab.peer.Twin;
import quarry.lab.script.RealScenario;
import quarry.lab.script.Setup;
import quarry.sim.history.Report;
import quarry.sim.scenarios.Scenario;
import quarry.sim.scenarios.Scenarios;
import quarry.sim.scenarios.Settings;
import quarry.sim.scenarios.Sweep;
import quarry.sim.scenarios.fleet.Demand;
import quarry.sim.scenarios.fleet.FleetOptions;

/** {@code quarry lab sim}. */
@Command(name = "sim", description = "Run a scenario on the same protocol code, in the simulator.")
final class SimCommand implements Callable<Integer> {
  @Parameters(paramLabel = "SCENARIO", description = "`quarry lab scenarios` lists them.")
  private String name;

  @Option(names = "--peers", paramLabel = "N", description = "Default: the scenario's choice.")
  private int peers;

  @Option(names = "--seed", paramLabel = "S", description = "One seed, one trace (default: 1).")
  private long seed = 1;

  @Option(names = "--collusion", paramLabel = "F", description = "The jobs' f (default: 1).")
  private int collusion = 1;

  @Option(names = "--seeds", paramLabel = "N", description = "Run this many seeds, and add up.")
  private int seeds = 1;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "For --seeds, and for large grids (default: all cores).")
  private int threads = Runtime.getRuntime().availableProcessors();

  @ArgGroup(exclusive = false, heading = "%nFor fleet:%n")
  private @Nullable FleetFlags fleet;

  @Mixin private Output output;

  /** The simulator's own, and each script of real processes that it can play and has no twin of. */
  static List<Scenario> scenarios() {
    Stream<Scenario> scripted =
        Stream.of(RealScenario.values())
            .filter(it -> !Drill.isNeededBy(it) && !it.mustCompute())
            .filter(it -> Scenarios.find(it.toString()).isEmpty())
            .map(it -> new Scenario(it.toString(), it.description(), run -> play(it, run)));
    return Stream.concat(Scenarios.all().stream(), scripted).toList();
  }

  private static Report play(RealScenario scenario, Settings settings) {
    Setup setup = SetupOptions.usual(scenario, settings);
    return new Twin(setup, new Sites(1, List.of())).play(scenario.write(setup));
  }

  static Table names() {
    Table table = new Table();
    scenarios().forEach(it -> table.row("", it.name(), it.description()));
    return table;
  }

  @Override
  public Integer call() {
    Scenario scenario =
        scenarios().stream()
            .filter(it -> it.name().equals(name))
            .findFirst()
            .orElseThrow(() ->
                Problem.usage("no simulated scenario is named " + name + "; try:\n" + names()));
    if (peers != 0) {
      Problem.requireRange("--peers", peers, Settings.MIN_PEERS, Settings.MAX_PEERS);
    }
    Problem.requireRange("--collusion", collusion, 0, Job.MAX_COLLUSION);
    Problem.requireRange("--seeds", seeds, 1, 1_000_000);
    Problem.requireRange("--threads", threads, 1, 1024);
    if (fleet != null && Demand.of(name).isEmpty()) {
      throw Problem.usage("--duration, --bell-at, --cut-at and --without are only for the fleets");
    }
    FleetOptions options = fleet == null ? FleetOptions.USUAL : fleet.options();
    try {
      return run(
          scenario,
          new Settings(peers, seed, collusion, options, seeds == 1 ? output::note : _ -> {}));
    } catch (Settings.Unfit e) {
      throw Problem.usage(String.valueOf(e.getMessage()));
    }
  }

  private int run(Scenario scenario, Settings settings) {
    if (seeds == 1) {
      try (ForkJoinPool pool = new ForkJoinPool(threads)) {
        return LabCommand.show(pool.submit(() -> scenario.run(settings)).join(), output);
      }
    }
    Sweep sweep = Sweep.run(scenario, settings, seeds, threads, output::note);
    Table table = new Table().row("scenario", name).row("seeds", seeds);
    sweep.totals().forEach((key, total) -> table.row(key, total));
    sweep.means().forEach((key, mean) -> table.row(key, mean));
    output.answer(LabCommand.plain(sweep), table.row("failed_seeds", sweep.failures().keySet()));
    return sweep.ok() ? Exit.OK : Exit.FAILED;
  }
}
