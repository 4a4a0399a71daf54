package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quarry.runtime.job.TestJobs;

class DepthTest {
  @Test
  void aNarrowJoinWithAFunctionCountsOnceAsOneWithAListDoes() throws Exception {
    var job =
        TestJobs.source(
            """
            public record Job(int levels) implements Task<Boolean> {
              public Step<Boolean> run() {
                Job below = new Job(levels - 1);
                return levels == 0 ? Step.done(true) : Step.any(1, i -> below);
              }
            }
            """,
            "60000");
    assertThat(TestJobs.answerOf(job)).isEqualTo(true);
  }
}
