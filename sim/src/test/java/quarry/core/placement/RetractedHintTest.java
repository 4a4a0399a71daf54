package quarry.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.core.facts.Evidence;
import quarry.core.graph.Node;
import quarry.wire.Fact;
import quarry.wire.Graph;
import quarry.wire.Task;
import quarry.wire.Vertex;

/** A task is run again since its hinter was lost. What was begun on its hint stays meanwhile. */
class RetractedHintTest extends Stage {
  private static final Task TOP = Script.task("top", 0);

  @Test
  void aShortcutKeepsTheTasksThatFiredOnIt() {
    graph.start(placement, this);
    Node top = graph.hold(TOP, false, () -> {}).node();
    graph.want(top);
    open(top, spawn("other"));
    Node hinted = top.child(0);
    graph.hint(hinted, Evidence.Hinted.of(Script.value("x"), null));
    Node fired = top.child(1);
    graph.redo(hinted);

    open(top, Vertex.newBuilder().setOutcome(Script.value("y")));
    assertThat(fired.isDropped()).isFalse();

    graph.hint(hinted, Evidence.Hinted.of(Script.value("not x"), null));
    assertThat(fired.isDropped()).as("once the hint has proved false").isTrue();
  }

  private void open(Node top, Vertex.Builder other) {
    Graph.Builder spawned = Graph.newBuilder().addVertices(spawn("hinted"));
    spawned.addVertices(spawn("fired").setKind(Vertex.Kind.THEN).addInputs(0)).addVertices(other);
    spawned.addVerticesBuilder().setKind(Vertex.Kind.ALL).addInputs(1).addInputs(2);
    graph.accept(top, script.certified(TOP, Fact.newBuilder().setGraph(spawned)));
  }

  private static Vertex.Builder spawn(String name) {
    return Vertex.newBuilder().setKind(Vertex.Kind.SPAWN).setTask(Script.task(name, 1));
  }
}
