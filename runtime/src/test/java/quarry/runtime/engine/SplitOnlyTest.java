package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.model.Cuts;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.TestJobs;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/** A peer orders a step that only splits its task, and need not know what kind of job that is. */
class SplitOnlyTest {
  @ParameterizedTest
  @CsvSource({"Task, Task", "Task, SharedTask", "SharedTask, SharedTask"})
  void itRunsNoChildWhateverTheWorkerKnows(String root, String leaf) throws Exception {
    JobPackage job =
        TestJobs.source(
            """
            public record Job() implements %s<Integer> {
              public Step<Integer> run() {
                return Step.all(List.of(new Leaf(1), new Leaf(2), new Leaf(3)))
                    .then(all -> Step.done(all.size()));
              }
              record Leaf(int n) implements %s<Integer> {
                public Step<Integer> run() {
                  return Step.done(n);
                }
              }
            }
            """
                .formatted(root, leaf));
    TestJobs.with(
        TestJobs.load(job),
        worker -> {
          StepReport split = run(worker, TestHost.order(job.root()).setCut(Cuts.SPLIT_ONLY));
          assertThat(split.hasGraph()).isTrue();
          assertThat(split.getTasks()).isOne();

          assertThat(run(worker, TestHost.order(job.root())).hasOutcome()).isTrue();
          for (var cut : List.of(Cuts.SPLIT_ONLY, split.getCut())) {
            StepOrder.Builder check = TestHost.order(job.root()).setCut(cut).setMaxFuel(1L << 40);
            assertThat(run(worker, check).getGraph()).isEqualTo(split.getGraph());
          }
          return split;
        });
  }

  private static StepReport run(Program worker, StepOrder.Builder order) {
    return TestHost.run(worker, order, () -> 0).getFirst();
  }
}
