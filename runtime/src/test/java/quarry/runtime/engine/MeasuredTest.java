package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.TestJobs;

/** A chain of segments counts each one's work as it ends, and the whole once. */
class MeasuredTest {
  private static final String JOB =
      """
      public record Job(int left, int stop) implements Task<Integer>, Measured {
        public double work() { return left; }
        public Step<Integer> run() {
          if (left == stop) throw new IllegalStateException();
          return left > 10 ? Step.forward(new Job(left - 10, stop)) : Step.done(0);
        }
      }
      """;

  @ParameterizedTest
  @CsvSource({"-1, 45", "15, 30"})
  void aForwardCountsTheDifference(String stop, double finished) throws Exception {
    JobPackage job = TestJobs.source(JOB, "45", stop);
    double counted =
        TestJobs.with(
            TestJobs.load(job), it -> TestHost.step(it, job.root(), Limits.STANDARD).getWorkDone());
    assertThat(counted).isEqualTo(finished);
  }
}
