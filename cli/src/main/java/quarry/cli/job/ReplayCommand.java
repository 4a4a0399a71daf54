package quarry.cli.job;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.cli.UserFolders;
import quarry.core.keepers.record.Chain;
import quarry.peer.client.GridClient;
import quarry.peer.client.JobJson;
import quarry.runtime.engine.MendedTasks;
import quarry.runtime.engine.RowTasks;
import quarry.runtime.job.MendedRun;
import quarry.runtime.job.RefusedJob;
import quarry.runtime.job.Replay;
import quarry.wire.Failure;
import quarry.wire.JobListing;
import quarry.wire.Outcome;
import quarry.wire.Task;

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

  @Option(
      names = "--with",
      paramLabel = "JOB",
      description = "Run the task with this mended code. It keeps the values that it was joining.")
  private @Nullable Path mended;

  @Option(
      names = "--row",
      paramLabel = "N",
      description =
          "Run this row of a sweep, whatever became of it. The first below the header is 1.")
  private @Nullable Integer row;

  @Mixin private JobFlagOptions flags;
  @Mixin private GridOptions grid;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, InterruptedException, RefusedJob {
    if (mended == null && !flags.get().isEmpty()) {
      throw Problem.usage(
          "--still-clock or --per-task changes the job's code, so name the job too: --with JOB");
    }
    try (GridClient client = grid.connect(output)) {
      // Running a task here is the way to find out if a doubted failure is true.
      Chain chain = client.status(job.resolve(client)).accepting().chain();
      int rows = RowTasks.countOf(chain.job().body().getRoot());
      if (row != null) {
        if (row < 1 || row > rows) {
          throw Problem.usage(
              rows == 0
                  ? "--row is for a sweep, and this job is none"
                  : "--row takes a number from 1 to " + rows);
        }
        client.requireCode(chain);
        return runRow(row - 1, Results.download(chain.job(), client));
      }
      Outcome outcome =
          chain.state() == JobListing.State.FAILED ? client.whole(chain).outcome() : null;
      if (outcome == null) {
        throw Problem.usage(
            "only a failed job can be replayed, and this one is "
                + JobJson.state(chain.state())
                + (rows > 0 ? ". To run one of this sweep's rows, give --row" : ""));
      }
      Results.requireCurrentRuntime(chain.job());
      if (!outcome.getFailure().hasTask()) {
        throw Problem.usage(
            "the failed task was not kept, as it was too large or held something that cannot travel; `quarry run` finds it again");
      }
      client.requireCode(chain);
      Failures.Code code = Results.download(chain.job(), client);
      if (mended != null) {
        return runMended(outcome.getFailure(), code, mended);
      }
      var replay =
          Replay.run(code.jar(), code.inputs(), outcome.getFailure().getTask(), System.err);
      return Results.show(replay.outcome(), replay.thrown(), output);
    }
  }

  private int runRow(int index, Failures.Code code) throws IOException, RefusedJob {
    Task task = code.taskOfRow(index);
    Failures.Code used = mended == null ? code : withMendedCode(code, mended);
    Outcome outcome =
        mended == null
            ? code.run(task, System.err)
            : MendedRun.run(code.jar(), used.jar(), code.inputs(), task, System.err);
    return Results.show(outcome, used.traceOf(outcome.getFailure()), output);
  }

  private Failures.Code withMendedCode(Failures.Code code, Path source)
      throws IOException, RefusedJob {
    byte[] jar = MendedRun.compile(source, flags.get(), code.jar(), UserFolders.cache());
    return new Failures.Code(jar, code.inputs());
  }

  private int runMended(Failure failure, Failures.Code code, Path source)
      throws IOException, InterruptedException, RefusedJob {
    Failures.Code mendedCode = withMendedCode(code, source);
    Outcome outcome =
        MendedRun.run(code.jar(), mendedCode.jar(), code.inputs(), failure.getTask(), System.err);
    if (outcome.hasValue()) {
      output.note("Computed here, and not certified: " + MendedTasks.meaningOf(failure) + ".");
    }
    return Results.show(
        outcome, Failures.replayQuickly(outcome::getFailure, () -> mendedCode), output);
  }
}
