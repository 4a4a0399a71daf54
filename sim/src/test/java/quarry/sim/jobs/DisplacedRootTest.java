package quarry.sim.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.wire.Task;

class DisplacedRootTest {
  @ParameterizedTest
  @ValueSource(ints = {35, 40, 1000})
  void theOracleJudgesASkewedRootThatALiarLentAtAnotherDepth(int depth) {
    Task root = JobSpec.of(Shape.SKEWED, 50_000, 1).root();

    assertThat(Oracle.outcomeOf(root.toBuilder().setDepth(depth).build()).hasValue()).isTrue();
  }
}
