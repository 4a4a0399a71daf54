package quarry.cli.job;

import picocli.CommandLine.Option;
import quarry.cli.Exit;
import quarry.cli.Output;
import quarry.core.client.JobStatus;
import quarry.peer.client.JobJson;

/** What a command does with a result that may rest on members who were convicted since. */
public final class ConvictedOption {
  // No gain to measure (journal/bugs/suspect-results-passed-for-good.md). Off, because a script
  // would go on with a value that may be wrong. Turn it on to compare it with a second run's.
  @Option(
      names = "--accept-convicted",
      description = "Give a result even if it may rest on members who were convicted of a lie.")
  private boolean accepts;

  JobStatus applyTo(JobStatus status) {
    return accepts ? status.accepting() : status;
  }

  static void warn(JobStatus status, Output output) {
    if (!status.convicted().isEmpty()) {
      output.note(
          "Warning: %s (see `quarry lies`). Submit the job again before you rely on it%s."
              .formatted(
                  JobJson.doubtAbout(status),
                  status.isAccepted() ? "" : ", or take this result with --accept-convicted"));
    }
  }

  static int exitStatus(JobStatus status) {
    int plain = Results.exitStatus(status.chain());
    return plain != Exit.RUNNING && status.isWithheld() ? Exit.CONVICTED : plain;
  }
}
