package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import quarry.runtime.job.RefusedJob;
import quarry.runtime.job.TestJobs;
import quarry.runtime.oracle.Comparison;
import quarry.runtime.oracle.Ending;
import quarry.runtime.oracle.Runs;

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
    try {
      Runs runs = runs(TestJobs.jarOf(job), title);
      if (runs.complaint().isEmpty() && plainValue != null) {
        assertThat(runs.underRun()).as("%s", title).isEqualTo(new Ending.Value(plainValue));
      } else if (runs.complaint().isEmpty()) {
        Comparison comparison = Comparison.of(runs.underRun(), Comparison.jarForOracle(job));
        assertThat(comparison.agreement())
            .as("%s\nruntime: %s\noracle: %s", title, runs.underRun(), comparison.underOracle())
            .isEqualTo(Comparison.Agreement.SAME);
      }
      return runs.complaint();
    } catch (RefusedJob e) {
      throw new IllegalArgumentException(title + " does not compile", e);
    }
  }

  /**
   * Asserts that no way of running the job changes its end. {@code -Dplain.manyWays} tries more
   * cuts, and no analyses.
   */
  static Runs runs(byte[] jar, String title) throws IOException {
    Runs runs = Runs.of(jar, Boolean.getBoolean("plain.manyWays") ? Runs.Ways.MANY : Runs.Ways.FEW);
    assertThat(runs.otherwise()).as("%s\nwhole: %s", title, runs.underRun()).isEmpty();
    return runs;
  }
}
