package quarry.cli.coop;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.core.client.JobStatus;
import quarry.core.identity.Identity;
import quarry.core.identity.OperatorStop;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.peer.client.GridClient;
import quarry.peer.client.JobJson;
import quarry.peer.client.Overview;
import quarry.peer.keys.Cooperative;

/** {@code quarry stop}. */
@Command(description = "Cancel any researcher's job, as the operator.")
public final class StopCommand implements Callable<Integer> {
  private static final int MIN_PREFIX = 6;

  @Parameters(
      paramLabel = "ID",
      description = "A job's ID, or its first six digits or more, from `quarry list --all`.")
  private String id;

  @Option(
      names = "--reason",
      paramLabel = "TEXT",
      description = "One short line for the job's owner. Any member with the ID can read it.")
  private String reason = "";

  @Mixin private CooperativeOption folder;
  @Mixin private GridOptions grid;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    if (reason.getBytes(UTF_8).length > OperatorStop.MAX_REASON_BYTES) {
      throw Problem.usage("--reason takes at most " + OperatorStop.MAX_REASON_BYTES + " bytes");
    }
    Cooperative cooperative = Cooperative.open(folder.dir);
    try (GridClient client = grid.connect(output)) {
      Job job = client.status(resolve(client)).chain().job();
      Identity owner = Identity.of(job.submission().getSignature().getSigner());
      JobStatus status = client.cancel(job.id(), cooperative.stopper(job.id(), owner, reason));
      String whose = "%s's job %s".formatted(owner.ownerName(), job.id());
      output.answer(
          JobJson.result(status),
          switch (status.chain().state()) {
            case CANCELLED -> whose + " is cancelled.";
            case RUNNING ->
                "The keepers of " + whose + " have not decided yet; `quarry status` says why.";
            default -> whose + " ended first.";
          });
      return status.chain().hasEnded() ? Exit.OK : Exit.RUNNING;
    }
  }

  private Hash resolve(GridClient client) throws IOException {
    String start = id.strip().toLowerCase(Locale.ROOT);
    if (start.length() == 2 * Hash.BYTES) {
      return client.resolve(start);
    }
    Overview overview = client.overview();
    List<Hash> named =
        Stream.concat(overview.jobs().stream().map(Overview.Job::id), overview.otherJobs().stream())
            .filter(it -> start.length() >= MIN_PREFIX && it.hex().startsWith(start))
            .distinct()
            .toList();
    if (named.size() != 1) {
      throw Problem.usage(
          "'%s' begins the ID of %s; `quarry list --all --json` gives whole IDs"
              .formatted(id, named.isEmpty() ? "no running job" : "several jobs"));
    }
    return named.getFirst();
  }
}
