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
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.core.client.JobStatus;
import quarry.core.keepers.record.Chain;
import quarry.model.Hash;
import quarry.model.Rope;
import quarry.model.TopJoins;
import quarry.peer.client.ExportedResult;
import quarry.peer.client.GridClient;
import quarry.peer.client.JobJson;
import quarry.peer.client.Json;
import quarry.peer.client.PartialResult;
import quarry.wire.Outcome;

/** {@code quarry result}. */
@Command(description = "Print a job's result.")
public final class ResultCommand implements Callable<Integer> {
  @Mixin private JobReference job;

  @Option(names = "--wait", description = "Follow the job until it has a result, final or not.")
  private boolean waits;

  @Option(names = "--final", description = "Follow the job until its keepers have decided its end.")
  private boolean waitsForEnd;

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

  @Option(
      names = "--partial",
      description = "Give the certified values of the finished tasks of the root's Step.all.")
  private boolean partial;

  // Gains the only value of a job whose keepers and files are lost. Off, because a revoked key may
  // have signed anything (journal/bugs/revoke-voids-a-stranded-value.md).
  @Option(
      names = "--voided",
      description =
          "Give an outcome that is not final even if a revocation or a conviction has voided it. It may be false.")
  private boolean orVoided;

  @Mixin private ConvictedOption convicted;
  @Mixin private GridOptions grid;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    requireFolderOf(valueFile);
    requireFolderOf(exportFile);
    try (GridClient client = grid.connect(output)) {
      JobStatus status = ask(client);
      Chain chain = status.chain();
      if (exportFile != null && status.isWithheld()) {
        output.note("Nothing is exported without --accept-convicted.");
      } else if (exportFile != null && chain.hasEnded()) {
        ExportedResult.write(
            client.whole(chain), status.convicted(), grid.profile(output).charter(), exportFile);
      } else if (exportFile != null) {
        output.note("Nothing is exported, since the job has not ended.");
      }
      PartialResult parts =
          partial && !status.isWithheld() ? client.partial(status, 0, Integer.MAX_VALUE) : null;
      if (parts != null && (parts.total() != null || !status.hasValue())) {
        return PartialResults.show(parts, valueFile, output);
      }
      if (valueFile == null || !status.hasValue() || status.isWithheld()) {
        return Results.show(status, client, grid.profile(output), convicted, output);
      }
      Map<String, @Nullable Object> object = JobJson.result(status);
      // A script may take the file itself for a sign that the job has ended.
      Path file = chain.hasEnded() ? valueFile : Path.of(valueFile + ".not-final");
      Json.write(JobJson.outcomeIn(object).remove("value"), file);
      JobJson.outcomeIn(object).put("file", file.toString());
      output.note(Results.assurance(chain));
      ConvictedOption.warn(status, output);
      if (chain.hasEnded()) {
        output.answer(object, "The value is in " + file);
      } else {
        output.note("The value, which is not final, is in " + file);
        Results.warnIfNotFinal(status, output);
        output.answerScripts(object);
      }
      return Results.exitStatus(chain);
    }
  }

  private JobStatus ask(GridClient client) throws IOException {
    if (orVoided) {
      if (waits || waitsForEnd || timeout != null) {
        throw Problem.usage("--voided does not wait");
      }
      JobStatus status =
          client.withValue(convicted.applyTo(client.statusOrVoided(job.resolve(client))));
      if (status.notFinal() != null) {
        output.note(
            "If `quarry result` does not give this outcome without --voided, it may be false.");
      }
      return status;
    } else if (!waits && !waitsForEnd && timeout == null) {
      JobStatus status = convicted.applyTo(client.status(job.resolve(client)));
      Outcome outcome = status.isWithheld() ? null : status.outcomeFinalOrNot();
      boolean comesInParts =
          partial && outcome != null && TopJoins.isMarked(Rope.parse(outcome.getValue()));
      return comesInParts ? status : client.withValue(status);
    }
    Duration limit = Objects.requireNonNullElse(timeout, Follower.FOR_EVER);
    Follower follower = new Follower(client, output);
    Hash id = follower.find(job, limit);
    JobStatus status =
        waitsForEnd ? follower.followToItsEnd(id, limit) : follower.follow(id, limit, _ -> {});
    return client.withValue(convicted.applyTo(status));
  }

  /** Before the wait, which may take a day. */
  static void requireFolderOf(@Nullable Path file) {
    if (file != null && !Files.isDirectory(file.toAbsolutePath().resolveSibling(""))) {
      throw Problem.usage("there is no folder for " + file);
    }
  }
}
