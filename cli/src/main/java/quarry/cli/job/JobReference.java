package quarry.cli.job;

import java.io.IOException;
import picocli.CommandLine.Parameters;
import quarry.model.Hash;
import quarry.peer.client.GridClient;

/** The job that a command is about. */
final class JobReference {
  @Parameters(
      paramLabel = "ID",
      description = "A job's ID; for your own jobs, also its first six digits or its name.")
  private String text;

  Hash resolve(GridClient client) throws IOException {
    return client.resolve(text);
  }
}
