package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.model.Attempts;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;

class WaitingValuesTest {
  /** Each row is used only once all have ended, so 62 MB of them wait. A grid fails this job. */
  @ExpectedToFail(withExceptions = AssertionError.class, value = "only a grid has this limit")
  @Test
  void oneThreadHasTheGridsLimitOnSmallValuesThatWait() throws Exception {
    JobPackage job =
        TestJobs.source(
            """
            public record Job() implements Task<Integer> {
              public Step<Integer> run() {
                List<Slot<byte[]>> rows = new ArrayList<>();
                for (int i = 0; i < 16_000; i++) {
                  rows.add(new Slot<>("row " + i));
                  Step.<byte[]>forward(() -> Step.done(new byte[3900])).to(rows.getLast());
                }
                Slot<Integer> count = new Slot<>("count");
                Step.allOf(rows).then(all -> Step.done(all.size())).to(count);
                List<Step<Integer>> uses = new ArrayList<>();
                for (Slot<byte[]> row : rows) uses.add(Step.both(count, row, (n, it) -> Step.done(n + it[0])));
                return Step.allOf(uses).then(all -> Step.done(all.size()));
              }
            }
            """);

    assertThat(SequentialRun.run(job, TestJobs.SILENT).outcome().getFailure().getKind())
        .isEqualTo(Attempts.NO_MEMORY);
  }
}
