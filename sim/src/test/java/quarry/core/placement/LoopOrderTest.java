package quarry.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.core.facts.OwnEvidence;
import quarry.core.graph.Node;
import quarry.wire.StepReport;
import quarry.wire.Task;

/** If the loop fails or hits, the tree is needless, and it may never end. */
class LoopOrderTest extends Stage {
  @Test
  void aLoopGoesOnBeforeADeeperTreeToItsRight() {
    Task top = Script.task("top", 0);
    Task loop = Script.task("loop", 1);
    Task next = Script.task("next", 2);
    Task tree = Script.task("tree", 30);
    graph.start(placement, this);
    graph.hold(top, false, () -> {});
    run(top, spawning(List.of(loop, tree)));
    StepReport.Builder forward = spawning(List.of(next)).toBuilder();
    forward.getGraphBuilder().removeVertices(1);
    run(loop, forward.build());

    assertThat(TaskOrder.orderOf(placement.placeOf(nodeOf(next))))
        .isLessThan(TaskOrder.orderOf(placement.placeOf(nodeOf(tree))));
  }

  private void run(Task task, StepReport step) {
    graph.accept(nodeOf(task), OwnEvidence.ofStep(script.job, nodeOf(task).id(), task, step));
  }

  private Node nodeOf(Task task) {
    return graph.find(script.job.taskId(task));
  }
}
