package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.TestJobs;
import quarry.wire.Outcome;

/** Shared tasks that each take more fuel than a first round allows them. */
class LongRoundsTest {
  private static final String LAYERS =
      """
      import java.util.*;
      import quarry.api.*;
      public record Layers(int level, int place) implements SharedTask<Long> {
        public Step<Long> run() {
          if (level == 0) {
            long x = 1;
            for (int i = 0; i < 70_000_000; i++) x = (x ^ x >>> 29) * 31 + i;
            return Step.done(x == 0 ? 0L : 1L);
          }
          List<Layers> below = new ArrayList<>();
          for (int i = 0; i < 12; i++) below.add(new Layers(level - 1, i));
          return Step.all(below).then(ones -> Step.done(ones.stream().mapToLong(it -> it).sum()));
        }
      }
      """;

  @Test
  void eachIsFinishedOnceInTheWholeGrid() throws Exception {
    JobPackage job = TestJobs.source(LAYERS, "2", "0");
    Program program = TestJobs.load(job);
    Crowd crowd = new Crowd(program, 1, 100_000).withoutLiars();
    List<Byte> kindsOfLongSteps = new ArrayList<>();
    crowd.watcher =
        (task, report) -> {
          if (report.getFuel() > 1_000_000_000 && report.getTasks() > 0) {
            kindsOfLongSteps.add(task.getBody().byteAt(0));
          }
        };

    assertThat(
            TestJobs.answerOf(
                TestJobs.<Outcome>with(program, _ -> crowd.solveInRounds(job.root()))))
        .isEqualTo(144L);
    assertThat(kindsOfLongSteps).hasSize(12).allMatch(kind -> kind == Body.ROUND);
  }
}
