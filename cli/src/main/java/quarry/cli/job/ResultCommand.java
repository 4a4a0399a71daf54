package quarry.cli.job;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.core.client.JobStatus;
import quarry.core.keepers.Chain;
import quarry.peer.client.ExportedResult;
import quarry.peer.client.GridClient;
import quarry.peer.client.JobJson;
import quarry.peer.client.Json;
import quarry.wire.Outcome;

/** {@code quarry result}. */
@Command(description = "Print a job's final result.")
public final class ResultCommand implements Callable<Integer> {
  @Mixin private JobReference job;

  @Option(names = "--wait", description = "Follow the job until it ends.")
  private boolean waits;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      description = "Wait at most this long: 90s, 2h.")
  private @Nullable Duration timeout;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description = "Write the value to this file, as JSON, instead of printing it.")
  private @Nullable Path valueFile;

  @Option(
      names = "--export",
      paramLabel = "FILE",
      description = "Write the result with its certificate, for `quarry verify`.")
  private @Nullable Path exportFile;

  @Mixin private GridOptions grid;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    requireFolderOf(valueFile);
    requireFolderOf(exportFile);
    try (GridClient client = grid.connect(output)) {
      Duration limit = Objects.requireNonNullElse(timeout, Follower.FOR_EVER);
      Follower follower = new Follower(client, output);
      JobStatus status =
          waits || timeout != null
              ? follower.follow(follower.find(job, limit), limit, _ -> {})
              : client.result(job.resolve(client), Duration.ZERO);
      Chain chain = status.chain();
      if (exportFile != null && chain.hasEnded()) {
        ExportedResult.write(client.whole(chain), grid.profile(output).charter(), exportFile);
      }
      Outcome outcome = chain.outcome();
      if (valueFile == null || outcome == null || outcome.hasFailure()) {
        return Results.show(status, client, grid.profile(output), output);
      }
      Map<String, @Nullable Object> object = JobJson.result(status);
      Json.write(object.remove("value"), valueFile);
      object.put("file", valueFile.toString());
      output.note(Results.assurance(chain));
      Results.warnOfConvicted(status, output);
      output.answer(object, "The value is in " + valueFile);
      return Exit.OK;
    }
  }

  /** Before the wait, which may take a day. */
  private static void requireFolderOf(@Nullable Path file) {
    if (file != null && !Files.isDirectory(file.toAbsolutePath().resolveSibling(""))) {
      throw Problem.usage("there is no folder for " + file);
    }
  }
}
