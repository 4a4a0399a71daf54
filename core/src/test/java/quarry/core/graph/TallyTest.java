package quarry.core.graph;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.facts.Cost;
import quarry.wire.Progress;

class TallyTest {
  @ParameterizedTest
  @ValueSource(longs = {Long.MAX_VALUE, Long.MIN_VALUE, -1})
  void anImpossibleFigureLeavesTheTotalsAsTheyAre(long lie) {
    Progress.Builder sum = all(7).toBuilder();
    Tally.add(sum, all(lie));
    assertThat(sum.build()).isEqualTo(all(7));

    Cost honest = new Cost(7, 7, 7, 0, 0);
    assertThat(honest.plus(Cost.of(all(lie).toBuilder().clearReworkCpuMicros()))).isEqualTo(honest);
  }

  @Test
  void manyLargeFiguresDoNotOverflow() {
    long large = 1L << 59;
    Progress.Builder sum = Progress.newBuilder();
    Cost cost = Cost.NONE;
    for (int i = 0; i < 40; i++) {
      Tally.add(sum, all(large));
      cost = cost.plus(new Cost(large, large, large, 0, 0));
      assertThat(sum.getReworkCpuMicros()).isGreaterThanOrEqualTo(large);
      assertThat(cost.cpuMicros()).isGreaterThanOrEqualTo(large);
    }
  }

  private static Progress all(long figure) {
    return Progress.newBuilder()
        .setTasksDone(figure)
        .setCpuMicros(figure)
        .setCheckCpuMicros(figure)
        .setReworkCpuMicros(figure)
        .setCancelledCpuMicros(figure)
        .setBytesMoved(figure)
        .setRecoveries(figure)
        .build();
  }
}
