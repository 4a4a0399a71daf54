package quarry.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.core.graph.Node;
import quarry.core.kernel.Timings;

/** Thieves take the tasks of a huge graph as fast as they come, and the holder uses no result. */
class PileUpTest extends Stage {
  private static final int TASKS = 20_000;

  @Test
  void aHolderThatIsBusyWithQuickStepsLendsNoMoreThanALedgerHolds() {
    graph.start(placement, this);
    Node top = graph.hold(Script.task("top", 0), false, () -> {}).node();
    placement.place(top);
    placement
        .placeOf(top)
        .done(spawning(IntStream.range(0, TASKS).mapToObj(i -> Script.task("" + i, 1)).toList()));

    lendAllButOne();
    assertThat(graph.size()).isBetween(8_000, 9_000);

    script.pass(Timings.LONG_STEP_MS);
    lendAllButOne();
    assertThat(graph.size()).as("once its own step is a long one").isEqualTo(1 + TASKS);
  }

  private void lendAllButOne() {
    for (int event = 0; event < 100; event++) {
      placement.settle();
      while (placement.offering().tasks() > 1) {
        assertThat(placement.offering().lend(script.who(1), false)).isTrue();
      }
      script.pass(2);
    }
  }
}
