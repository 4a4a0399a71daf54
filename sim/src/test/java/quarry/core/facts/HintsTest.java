package quarry.core.facts;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.wire.Fact;
import quarry.wire.Graph;
import quarry.wire.Vertex;

class HintsTest {
  private final Graph.Builder graph = Graph.newBuilder();

  @Test
  void aTreeOfDifferentTasksIsSafe() {
    list(spawn("a"), list(spawn("b"), spawn("c")));
    assertThat(isSafe()).isTrue();
  }

  @Test
  void aValueThatIsUsedTwiceIsNot() {
    int value = spawn("a");
    list(value, value);
    assertThat(isSafe()).isFalse();
  }

  @Test
  void norIsATaskThatIsSpawnedTwice() {
    list(spawn("a"), spawn("a"));
    assertThat(isSafe()).isFalse();
  }

  @Test
  void norAreListsThatCopyEachOtherManyTimes() {
    int value = spawn("a");
    for (int i = 0; i < 100; i++) {
      value = list(value);
    }
    assertThat(isSafe()).isFalse();
  }

  @Test
  void norIsALargeGraphOrOutcome() {
    spawn("a".repeat(2 << 20));
    assertThat(isSafe()).isFalse();
    assertThat(Hints.isSafe(Script.value("a".repeat(4096)))).isTrue();
    assertThat(Hints.isSafe(Script.value("a".repeat(1 << 17)))).isFalse();
  }

  private int spawn(String name) {
    graph.addVerticesBuilder().setKind(Vertex.Kind.SPAWN).setTask(Script.task(name, 2));
    return graph.getVerticesCount() - 1;
  }

  private int list(int... inputs) {
    Vertex.Builder list = graph.addVerticesBuilder().setKind(Vertex.Kind.ALL);
    for (int input : inputs) {
      list.addInputs(input);
    }
    return graph.getVerticesCount() - 1;
  }

  private boolean isSafe() {
    return Hints.isSafe(Fact.newBuilder().setGraph(graph).build());
  }
}
