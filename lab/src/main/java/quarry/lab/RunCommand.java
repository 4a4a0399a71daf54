package quarry.lab;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.cli.Output;
import quarry.cli.grid.Scratch;
import quarry.lab.fleet.Layout;
import quarry.lab.fleet.Roll;
import quarry.lab.records.Merger;
import quarry.lab.script.Setup;
import quarry.peer.keys.Cooperative;
import quarry.runtime.job.RefusedJob;

/** {@code quarry lab run}: a fleet with only one share. */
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
    try (Scratch scratch = new Scratch("quarry-lab")) {
      Path records = out == null ? scratch.folder().resolve("records") : out;
      Layout layout = Layout.loopback(setup.peers());
      Cooperative cooperative =
          Cooperative.create(scratch.folder(), "lab", it -> options.scenario().amend(it, setup));
      Roll roll = new Roll(cooperative, layout);
      new Share(setup, options.script(setup), layout, roll, scratch.folder(), output::note)
          .play(records, null);
      return LabCommand.show(Merger.merge(List.of(records)), output);
    }
  }
}
