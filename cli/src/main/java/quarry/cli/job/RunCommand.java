package quarry.cli.job;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import quarry.cli.Output;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.RefusedJob;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.Trace;
import quarry.wire.Outcome;

/** {@code quarry run}. */
@Command(
    description = "Run a job here on one thread, with the grid's checks and limits.",
    showEndOfOptionsDelimiterInUsageHelp = true)
public final class RunCommand implements Callable<Integer> {
  @Mixin private JobSource source;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, InterruptedException, RefusedJob {
    JobPackage job = source.prepare(source.inputs(_ -> true, output), output);
    // What tasks print goes to standard error, which leaves standard output to the value.
    Outcome outcome = SequentialRun.run(job, System.err).outcome();
    Failures.Code code = new Failures.Code(job.jar(), job.inputs());
    List<Trace> thrown = Failures.replayQuickly(outcome::getFailure, () -> code);
    return Results.show(outcome, thrown, output);
  }
}
