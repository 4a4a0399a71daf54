package quarry.cli.job;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;
import quarry.runtime.job.JobFlags;

/** What a submitter says about a job's code, for each command that packages a job. */
final class JobFlagOptions {
  @Option(
      names = "--per-task",
      paramLabel = "NAME",
      description =
          "Treat a library's class as @PerTask, or give each task its own copy of a global; may be repeated.")
  private List<String> classes = new ArrayList<>();

  @Option(names = "--still-clock", description = "Let the job read a clock, which never moves.")
  private boolean stillClock;

  @Option(names = "--unchecked", description = "Run a .wasm file that Quarry did not build.")
  private boolean unchecked;

  JobFlags get() {
    return new JobFlags(classes, stillClock, unchecked);
  }
}
