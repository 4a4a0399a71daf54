package quarry.lab;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.cli.Exit;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.cli.grid.Scratch;
import quarry.lab.fleet.Layout;
import quarry.lab.fleet.Roll;
import quarry.lab.script.Setup;
import quarry.peer.keys.Address;
import quarry.peer.keys.Cooperative;
import quarry.runtime.job.RefusedJob;

/** {@code quarry lab share}. */
@Command(
    name = "share",
    description = {
      "Run this machine's share of a scenario.",
      "Give every machine the same options but --index."
    })
final class ShareCommand implements Callable<Integer> {
  @Mixin private SetupOptions options;

  @Option(
      names = "--hosts",
      required = true,
      split = ",",
      paramLabel = "HOST[:PORT]",
      description = "Every machine. Its peers take two ports each, from PORT (7411) upwards.")
  private List<Address> hosts;

  @Option(
      names = "--index",
      required = true,
      paramLabel = "I",
      description = "This machine's place among the hosts, from 0.")
  private int index;

  @Option(
      names = "--cooperative",
      required = true,
      paramLabel = "D",
      description = "A copy of one folder that `quarry init` made.")
  private Path cooperative;

  @Option(
      names = "--start-at",
      required = true,
      paramLabel = "SECONDS",
      description = "The Unix time of the first job. All peers must have joined by then.")
  private long startSeconds;

  @Option(
      names = "--stay",
      paramLabel = "TIME",
      description = "How long after that to stop (default: 1.5 times the duration, and a minute).")
  private @Nullable Duration stay;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FOLDER",
      description = "A new folder for the records and the peers' logs.")
  private Path out;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, InterruptedException, RefusedJob {
    Setup setup = options.setup();
    options.refuseDrills();
    if (options.tasks == null) {
      throw Problem.usage("say --tasks compute or --tasks wait, so that all machines agree");
    }
    Problem.requireRange("--index", index, 0, hosts.size() - 1);
    int ports = 2 * Math.ceilDiv(setup.peers(), hosts.size());
    hosts.forEach(host -> Problem.requireRange("a host's port", host.port(), 1, 65_536 - ports));
    long nowSeconds = Instant.now().getEpochSecond();
    Problem.requireRange("--start-at", startSeconds, nowSeconds + 1, nowSeconds + 86_400);
    Share.Rendezvous rendezvous =
        new Share.Rendezvous(
            Instant.ofEpochSecond(startSeconds),
            stay == null ? Duration.ofMillis(setup.durationMs() * 3 / 2).plusMinutes(1) : stay);
    Layout layout = Layout.across(hosts, index, setup.peers());
    try (Scratch scratch = new Scratch("quarry-lab")) {
      // Invitations are written into the folder, which may be shared or read-only.
      Path copy = scratch.folder().resolve("cooperative");
      Cooperative.open(cooperative);
      Scratch.copy(cooperative, copy);
      Roll roll = new Roll(Cooperative.open(copy), layout);
      new Share(setup, options.script(setup), null, layout, roll, scratch.folder(), output::note)
          .play(out, rendezvous);
    }
    output.answer(
        Map.of("records", out.toString()),
        "The records are in " + out + "; `quarry lab merge` judges them with the others'.");
    return Exit.OK;
  }
}
