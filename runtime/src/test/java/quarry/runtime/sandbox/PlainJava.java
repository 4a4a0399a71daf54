package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import quarry.runtime.engine.Limits;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.PlainRun;
import quarry.runtime.job.RefusedJob;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.wire.Outcome;

/** Holds a job against its unchanged classes, run as plain Java. */
final class PlainJava {
  private PlainJava() {}

  /**
   * Why the job failed or was refused. If it has a value, asserts that this is the plain one, with
   * its tasks inlined, with each a step of its own, and with cuts between those.
   */
  static Optional<String> complaintAbout(Path jar, String title) throws IOException {
    return complaintAbout(jar, title, null);
  }

  /** The same for a job that {@link PlainRun} cannot run, such as a search, unless that is null. */
  static Optional<String> complaintAbout(Path jar, String title, String plainValue)
      throws IOException {
    try {
      JobPackage job = TestJobs.prepare(jar);
      Outcome outcome = SequentialRun.run(job, TestJobs.SILENT).outcome();
      for (int calls : new int[] {1, 3}) {
        Limits cut = new Limits(calls, Limits.STANDARD.taskFuel());
        assertThat(SequentialRun.run(job, cut, TestJobs.SILENT).outcome())
            .as("%s", title)
            .isEqualTo(outcome);
      }
      if (!outcome.hasValue()) {
        return Optional.of(outcome.getFailure().getMessage());
      }
      assertThat(TestJobs.answerOf(outcome))
          .as("%s", title)
          .isEqualTo(plainValue != null ? plainValue : PlainRun.of(job, List.of()).runMakingAll());
      return Optional.empty();
    } catch (RefusedJob refused) {
      return Optional.of(String.valueOf(refused.getMessage()));
    }
  }
}
