package quarry.cli.job;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.core.client.JobStatus;
import quarry.core.keepers.record.Chain;
import quarry.model.Hash;
import quarry.peer.client.GridClient;
import quarry.peer.client.GridException;
import quarry.peer.client.JobJson;

/** {@code quarry cancel}. */
@Command(description = "Cancel one of your jobs, unless it has ended.")
public final class CancelCommand implements Callable<Integer> {
  @Mixin private JobReference job;
  @Mixin private GridOptions grid;
  @Mixin private Output output;

  @Option(
      names = "--drop-files",
      description = "Also free the room of its code and inputs, even if it has failed.")
  private boolean dropsFiles;

  @Override
  public Integer call() throws IOException {
    try (GridClient client = grid.connect(output)) {
      JobStatus status = cancel(job.resolve(client), client);
      Chain chain = status.chain();
      boolean drops = dropsFiles && chain.hasEnded();
      if (drops && client.dropFiles(chain).chain().keepsBlobs()) {
        throw new Problem(
            Exit.NO_ANSWER, "the job has ended, but a peer still keeps its files. Try again");
      }
      output.answer(
          output.isJson() ? JobJson.result(client.withValue(status)) : "",
          switch (chain.state()) {
                case CANCELLED -> "The job is cancelled.";
                case RUNNING -> "The keepers have not decided yet; `quarry status` says why.";
                default -> "The job ended first: `quarry result " + chain.id() + "` shows how.";
              }
              + (drops ? " Its code and inputs are dropped." : ""));
      return chain.hasEnded() ? Exit.OK : Exit.RUNNING;
    }
  }

  private static JobStatus cancel(Hash id, GridClient client) throws IOException {
    try {
      return client.cancel(id);
    } catch (GridException.NoAnswer e) {
      throw new Problem(Exit.NO_ANSWER, e.getMessage() + ". The job may or may not be cancelled")
          .with("id", id.hex());
    }
  }
}
