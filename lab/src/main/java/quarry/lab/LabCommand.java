package quarry.lab;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.cli.Exit;
import quarry.cli.Extension;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.lab.peer.Sites;
import quarry.lab.peer.Twin;
import quarry.lab.records.Merger;
import quarry.lab.script.RealScenario;
import quarry.lab.script.Setup;
import quarry.sim.history.Report;
import quarry.sim.scenarios.Scenario;
import quarry.sim.scenarios.fleet.FleetRun;
import tools.jackson.databind.json.JsonMapper;

/** {@code quarry lab}. It is an extension, so that volunteers are not shipped liars and faults. */
@Command(
    name = "lab",
    description = "Test and measure the grid under faults, on real processes or simulated.",
    subcommands = {
      RunCommand.class,
      SimCommand.class,
      ShareCommand.class,
      SolveCommand.class,
      TeamCommand.class
    })
public final class LabCommand implements Extension {
  @Command(description = "Judge the records of `lab share` from all machines, and report.")
  int merge(
      @Parameters(arity = "1..*", paramLabel = "FOLDER", description = "Searched at any depth.")
          List<Path> folders,
      @Mixin Output output)
      throws IOException {
    return show(Merger.merge(folders), output);
  }

  @Command(description = "Play the jobs and faults of a real run in the simulator.")
  int predict(
      @Mixin SetupOptions options,
      @Option(
              names = "--machines",
              paramLabel = "N",
              defaultValue = "1",
              description = "How many hosts share the real run (default: 1).")
          int machines,
      @Option(
              names = "--round-trips-ms",
              split = ",",
              paramLabel = "MS",
              description =
                  "Between sites 0 and 1, 0 and 2, ..., then 1 and 2, ... Host i is in site i"
                      + " modulo their number (default: one site).")
          @Nullable List<Integer> roundTripsMs,
      @Mixin Output output) {
    Setup setup = options.setup();
    options.refuseDrills();
    if (setup.fleet() != null) {
      // The simulator uses the threads of the pool that it runs in.
      try (ForkJoinPool pool = new ForkJoinPool()) {
        return show(
            pool.submit(() -> FleetRun.play(setup.fleetScript(), output::note)).join(), output);
      }
    }
    Problem.requireRange("--machines", machines, 1, setup.peers());
    List<Integer> trips = roundTripsMs == null ? List.of() : roundTripsMs;
    trips.forEach(ms -> Problem.requireRange("a round trip", ms, 0, 10_000));
    if (!Sites.fits(trips.size())) {
      throw Problem.usage("give one round trip for each pair of sites: 1, 3, 6, 10 or more");
    }
    return show(new Twin(setup, new Sites(machines, trips)).play(options.script(setup)), output);
  }

  @Command(description = "List the scenarios.")
  void scenarios(@Mixin Output output) {
    output.answer(
        Map.of(
            "run", Stream.of(RealScenario.values()).toList(),
            "sim", SimCommand.scenarios().stream().map(Scenario::name).toList()),
        "lab run:\n" + SetupOptions.names() + "\n\nlab sim:\n" + SimCommand.names());
  }

  static int show(Report report, Output output) {
    output.answer(plain(report.toMap()), report.toString().stripTrailing());
    return report.ok() ? Exit.OK : Exit.FAILED;
  }

  /** Turns records into maps. */
  static Object plain(Object figures) {
    return JsonMapper.shared().convertValue(figures, Object.class);
  }
}
