package quarry.cli.job;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;
import quarry.runtime.job.JobFlags;

/** {@code --per-task} and {@code --still-clock}, for each command that packages a job. */
final class JobFlagOptions {
  @Option(
      names = "--per-task",
      paramLabel = "CLASS",
      description = "Treat a library's class as @PerTask; may be repeated.")
  private List<String> classes = new ArrayList<>();

  @Option(names = "--still-clock", description = "Let the job read a clock, which never moves.")
  private boolean stillClock;

  JobFlags get() {
    return new JobFlags(classes, stillClock);
  }
}
