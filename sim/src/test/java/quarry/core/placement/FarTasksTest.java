package quarry.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.core.facts.OwnEvidence;
import quarry.core.graph.Node;
import quarry.model.Values;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/** A {@code first} whose far task an idle core has opened. */
class FarTasksTest extends Stage {
  private static final Task TOP = Script.task("top", 0);
  private static final Task LEFT = Script.task("left", 1);
  private static final Task FAR = Script.task("far", 1);
  private static final Task PART = Script.task("part", 9);

  @Test
  void itsPartsGoLastUntilAllToTheirLeftHasEnded() {
    graph.start(placement, this);
    graph.hold(TOP, false, () -> {});
    StepReport.Builder first = spawning(List.of(LEFT, FAR)).toBuilder();
    first.getGraphBuilder().getVerticesBuilder(2).setKind(Vertex.Kind.FIRST);
    stepped(TOP, first.build());
    graph.runAhead(node(FAR));
    stepped(FAR, spawning(List.of(PART)));
    long orderOfLeft = orderOf(LEFT);
    assertThat(orderOf(PART)).isGreaterThan(orderOfLeft);

    StepReport.Builder nothing = StepReport.newBuilder();
    nothing.getOutcomeBuilder().setValue(Values.EMPTY_OPTIONAL);
    stepped(LEFT, nothing.build());
    assertThat(orderOf(PART)).isLessThan(orderOfLeft);
  }

  private void stepped(Task task, StepReport report) {
    graph.accept(node(task), OwnEvidence.ofStep(script.job, node(task).id(), task, report));
  }

  private long orderOf(Task task) {
    return TaskOrder.orderOf(placement.placeOf(node(task)));
  }

  private Node node(Task task) {
    return graph.find(script.job.taskId(task));
  }
}
