package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import quarry.runtime.job.RefusedJob;
import quarry.runtime.oracle.Comparison;
import quarry.runtime.oracle.Ending;

/** Holds a job against the oracle, which runs its classes as plain Java. */
final class PlainJava {
  private PlainJava() {}

  /**
   * Why the job failed or was refused. If it has a value, asserts that this is the oracle's, with
   * its tasks inlined, with each a step of its own, and with cuts between those.
   */
  static Optional<String> complaintAbout(Path job, String title) throws IOException {
    return complaintAbout(job, title, null);
  }

  /** The same for a job that would take the oracle too long, unless {@code plainValue} is null. */
  static Optional<String> complaintAbout(Path job, String title, String plainValue)
      throws IOException {
    Comparison runs = runs(job, title);
    if (runs.complaint().isEmpty()) {
      assertThat(runs.underRun())
          .as("%s", title)
          .isEqualTo(plainValue != null ? new Ending.Value(plainValue) : underOracle(job));
    }
    return runs.complaint();
  }

  /** Asserts that no way of cutting the job changes its end. */
  static Comparison runs(Path job, String title) throws IOException {
    Comparison runs =
        Comparison.of(
            job, Boolean.getBoolean("plain.manyCuts") ? Comparison.Cuts.MANY : Comparison.Cuts.FEW);
    assertThat(runs.otherwise()).as("%s\nwhole: %s", title, runs.underRun()).isEmpty();
    return runs;
  }

  static Ending underOracle(Path job) throws IOException {
    try {
      return Comparison.underOracle(job);
    } catch (RefusedJob e) {
      throw new IllegalArgumentException(e);
    }
  }
}
