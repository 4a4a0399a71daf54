package quarry.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.core.facts.OwnEvidence;
import quarry.core.graph.Node;
import quarry.wire.Graph;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/** An {@code any} whose eldest task is still open, so that the other two are speculative. */
class SpeculationOrderTest extends Stage {
  private static final Task TOP = Script.task("top", 0);
  private static final Task ELDEST = Script.task("eldest", 5);
  private static final Task SMALL = Script.task("small", 5);
  private static final Task LARGE = Script.task("large", 1);
  private static final List<Task> TASKS = List.of(ELDEST, SMALL, LARGE);

  @BeforeEach
  void lendTheEldest() {
    graph.start(placement, this);
    Node top = graph.hold(TOP, false, () -> {}).node();
    StepReport.Builder step = spawning(TASKS).toBuilder();
    Graph.Builder left = step.getGraphBuilder();
    left.getVerticesBuilder(left.getVerticesCount() - 1).setKind(Vertex.Kind.ANY);
    graph.accept(top, OwnEvidence.ofStep(script.job, top.id(), TOP, step.build()));
    placement.offering().lendToBusyCore(script.who(1));
    assertThat(lent()).containsExactly(ELDEST);
  }

  @Test
  void anIdleCoreGetsTheLargest() {
    placement.offering().lend(script.who(2), true);
    assertThat(lent()).containsExactly(ELDEST, LARGE);
  }

  @Test
  void aBusyCoreGetsTheSmallest() {
    placement.offering().lendToBusyCore(script.who(2));
    assertThat(lent()).containsExactly(ELDEST, SMALL);
  }

  private List<Task> lent() {
    return TASKS.stream()
        .filter(task ->
            placement.placeOf(graph.find(script.job.taskId(task))).state == Place.State.LENT)
        .toList();
  }
}
