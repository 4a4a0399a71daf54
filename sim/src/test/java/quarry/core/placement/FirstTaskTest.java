package quarry.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.core.facts.OwnEvidence;
import quarry.core.graph.Node;
import quarry.core.graph.Root;
import quarry.core.kernel.Timings;
import quarry.wire.Task;

/** A holder has lent its left task, which may fail, and has many tasks to the right of it. */
class FirstTaskTest extends Stage {
  private static final Task TOP = Script.task("top", 0);
  private static final Task LEFT = Script.task("left", 1);
  private static final Task RIGHT = Script.task("right", 1);

  private Root root;

  @BeforeEach
  void lendTheLeftTask() {
    graph.start(placement, this);
    root = graph.hold(TOP, false, () -> {});
    spawn(TOP, List.of(LEFT, RIGHT));
    spawn(RIGHT, IntStream.range(0, 100).mapToObj(i -> Script.task("part " + i, 2)).toList());
    placement.offering().lend(script.who(1), false);
    assertThat(left().state).isEqualTo(Place.State.LENT);
  }

  @Test
  void itIsTakenBackThoughTheOthersAreCertifiedAllTheTime() {
    StallWatchdog watchdog = new StallWatchdog(placement, root);
    for (int tick = 0; tick < Timings.STANDSTILL_TICKS; tick++) {
      assertThat(left().loans.isEmpty()).isFalse();
      root.countCertificate();
      watchdog.tick(root.nodes(), 1);
    }
    assertThat(left().loans.isEmpty()).isTrue();
  }

  @Test
  void onceLostItIsReadThoughTheOthersFillTheRoom() {
    left().loans.lending().takeBack();
    review();
    assertThat(left().state).isEqualTo(Place.State.READY);

    script.pass(Timings.PASSED_OVER_MS);
    review();
    assertThat(left().state).isEqualTo(Place.State.READING);
  }

  private void review() {
    placement.reviewTurns(root, root.nodes(), 1);
    placement.settle();
  }

  private void spawn(Task task, List<Task> parts) {
    graph.accept(
        node(task), OwnEvidence.ofStep(script.job, node(task).id(), task, spawning(parts)));
  }

  private Place left() {
    return placement.placeOf(node(LEFT));
  }

  private Node node(Task task) {
    return graph.find(script.job.taskId(task));
  }
}
