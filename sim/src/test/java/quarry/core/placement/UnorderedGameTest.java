package quarry.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.core.facts.OwnEvidence;
import quarry.core.graph.Node;
import quarry.model.Values;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/** Whether the third input of an {@code any} counts as needed once the first is false. */
class UnorderedGameTest extends Stage {
  @Test
  void itWaitsForTheSecondIfSecondsHaveBeenTrueAndOtherJobsWantTheCores() {
    start(true);
    endAtTheSecond();
    assertThat(afterAFalseFirst("next").child(2).isSpeculative()).isTrue();
  }

  @Test
  void itDoesNotInAJobThatIsAlone() {
    start(false);
    endAtTheSecond();
    assertThat(afterAFalseFirst("next").child(2).isSpeculative()).isFalse();
  }

  @Test
  void norWhileOnlyFirstsHaveBeenTrue() {
    start(true);
    end(open("earlier").child(0), true);
    assertThat(afterAFalseFirst("next").child(2).isSpeculative()).isFalse();
  }

  private void start(boolean hasRivals) {
    graph.start(placement, this);
    graph.search().yieldWhile(() -> hasRivals);
  }

  private void endAtTheSecond() {
    end(afterAFalseFirst("earlier").child(1), true);
  }

  private Node afterAFalseFirst(String name) {
    Node top = open(name);
    end(top.child(0), false);
    assertThat(top.child(1).isSpeculative()).isFalse();
    return top;
  }

  private Node open(String name) {
    Node top = graph.hold(Script.task(name, 0), false, () -> {}).node();
    List<Task> moves = List.of(1, 2, 3).stream().map(it -> Script.task(name + it, 1)).toList();
    StepReport.Builder step = spawning(moves).toBuilder();
    Graph.Builder left = step.getGraphBuilder();
    left.getVerticesBuilder(left.getVerticesCount() - 1).setKind(Vertex.Kind.ANY);
    accept(top, step);
    return top;
  }

  private void end(Node node, boolean value) {
    Outcome.Builder outcome = Outcome.newBuilder().setValue(value ? Values.TRUE : Values.FALSE);
    accept(node, StepReport.newBuilder().setOutcome(outcome));
  }

  private void accept(Node node, StepReport.Builder step) {
    graph.accept(node, OwnEvidence.ofStep(script.job, node.id(), node.task(), step.build()));
  }
}
