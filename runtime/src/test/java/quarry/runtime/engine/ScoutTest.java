package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.TestJobs;
import quarry.wire.Outcome;

/** A search whose best leaf is the last that a walk comes to. */
class ScoutTest {
  private static final int BITS = 22;

  /** Each zero costs more than all later ones together, so a walk from the left prunes nothing. */
  private static final String ONES =
      """
      import java.util.*;
      import quarry.api.*;
      public record Ones(int bits) implements Task<Double>, BranchAndBound<Ones.Start> {
        record Start(int left, int cost) {}
        public Step<Double> run() {
          return Step.minimum(this, new Start(bits, 0)).then(best -> Step.done(best.get().cost()));
        }
        public boolean isSolution(Start start) { return start.left == 0; }
        public double bound(Start start) { return start.cost; }
        public List<Start> branches(Start start) {
          int left = start.left - 1;
          return List.of(new Start(left, start.cost + (1 << left)), new Start(left, start.cost));
        }
      }
      """;

  @Test
  void theGridFindsItWithoutWalkingThere() throws Exception {
    JobPackage job = TestJobs.source(ONES, String.valueOf(BITS));
    Program program = TestJobs.load(job);
    Crowd crowd = new Crowd(program, 1, 100_000).withoutLiars();
    AtomicLong visits = new AtomicLong();
    crowd.watcher = (_, report) -> visits.addAndGet(report.getTasks());

    Outcome outcome = TestJobs.with(program, _ -> crowd.solveInOrder(job.root()));

    assertThat(TestJobs.answerOf(outcome)).isEqualTo(0.0);
    assertThat(visits.get()).isLessThan(1 << BITS);
  }
}
