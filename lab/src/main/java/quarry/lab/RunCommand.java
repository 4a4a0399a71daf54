package quarry.lab;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.cli.Output;
import quarry.lab.drills.Drill;
import quarry.lab.script.Script;
import quarry.lab.script.Setup;
import quarry.runtime.job.RefusedJob;

/** {@code quarry lab run}. */
@Command(name = "run", description = "Run a scenario on real processes, and check its history.")
final class RunCommand implements Callable<Integer> {
  @Mixin private SetupOptions options;

  @Option(
      names = "--out",
      paramLabel = "FOLDER",
      description = "Keep the records and the peers' logs in this new folder.")
  private @Nullable Path out;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, InterruptedException, RefusedJob {
    Setup setup = options.setup();
    Script script = options.script(setup);
    Drill drill = Drill.of(options.scenario());
    return LabCommand.show(LocalRun.play(setup, script, drill, out, output::note), output);
  }
}
