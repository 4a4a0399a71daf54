package quarry.cli.job;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.core.keepers.Chain;
import quarry.peer.client.GridClient;
import quarry.peer.client.JobJson;
import quarry.runtime.job.RefusedJob;
import quarry.runtime.job.Replay;
import quarry.wire.Outcome;

/** {@code quarry replay}. */
@Command(
    description = "Run just the task at which a job failed, here, with its inputs.",
    footer = {
      "",
      "To stop in a debugger that attaches to port 5005:",
      "  QUARRY_JAVA_OPTS=-agentlib:jdwp=transport=dt_socket,server=y,address=5005 quarry replay ID"
    })
public final class ReplayCommand implements Callable<Integer> {
  @Mixin private JobReference job;
  @Mixin private GridOptions grid;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, RefusedJob {
    try (GridClient client = grid.connect(output)) {
      Chain chain = client.status(job.resolve(client)).chain();
      Outcome outcome = chain.outcome();
      if (outcome == null || !outcome.hasFailure()) {
        throw Problem.usage(
            "only a failed job can be replayed, and this one is " + JobJson.state(chain.state()));
      }
      if (!outcome.getFailure().hasTask()) {
        throw Problem.usage("the failed task was too large to keep; `quarry run` finds it again");
      }
      Failures.Code code = Results.download(chain.job(), client);
      var replay =
          Replay.run(code.jar(), code.inputs(), outcome.getFailure().getTask(), System.err);
      return Results.show(replay.outcome(), replay.thrown(), output);
    }
  }
}
