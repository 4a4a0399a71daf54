package quarry.cli.job;

import java.util.Map;
import org.jspecify.annotations.Nullable;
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

  boolean withholds(JobStatus status) {
    return !accepts && !status.convicted().isEmpty();
  }

  void warn(JobStatus status, Output output) {
    if (!status.convicted().isEmpty()) {
      output.note(
          "Warning: %s (see `quarry lies`). Submit the job again before you rely on it%s."
              .formatted(
                  JobJson.doubtAbout(status),
                  accepts ? "" : ", or take this result with --accept-convicted"));
    }
  }

  /** The object for scripts, less any value that is withheld. */
  Map<String, @Nullable Object> shown(JobStatus status, Map<String, @Nullable Object> object) {
    if (withholds(status)) {
      JobJson.outcomeIn(object).remove("value");
    }
    return object;
  }

  int exitStatus(JobStatus status) {
    int plain = Results.exitStatus(status.chain());
    return plain == Exit.OK && withholds(status) ? Exit.CONVICTED : plain;
  }
}
