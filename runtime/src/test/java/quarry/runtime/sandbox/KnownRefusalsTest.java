package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;
import quarry.runtime.job.TestJobs;

/** Right programs that release 0.2.0 ran, and that a later one failed. */
class KnownRefusalsTest {
  @Test
  void sharedTasksPassAListDownSixtyThousandLevels() {
    String source =
        """
        public record Job() implements Task<String> {
          record Down(List<Integer> list, int left) implements SharedTask<List<Integer>> {
            public Step<List<Integer>> run() { return left == 0 ? Step.done(list) : Step.forward(new Down(list, left - 1)); }
          }
          public Step<String> run() { return Step.forward(new Down(List.of(1), 60_000)).then(value -> Step.done("" + value)); }
        }
        """;
    assertThatCode(() -> TestJobs.answerOf(TestJobs.source(source))).doesNotThrowAnyException();
  }
}
