package quarry.core.facts;

import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import quarry.model.Join;
import quarry.model.Weight;
import quarry.wire.Fact;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.Task;
import quarry.wire.Vertex;

/** Which of another peer's answers are safe to go ahead on. The rest await their certificates. */
public final class Hints {
  /** A lender keeps its hints, and a join may copy each many times. */
  public static final int MAX_OUTCOME_BYTES = 64 << 10;

  private static final int MAX_GRAPH_BYTES = 1 << 20;

  /** Each list copies all that is in it. */
  private static final int MAX_NESTED_LISTS = 8;

  private Hints() {}

  public static boolean isSafe(Fact hint) {
    return hint.hasGraph() ? isSafe(hint.getGraph()) : isSafe(hint.getOutcome());
  }

  public static boolean isSafe(Outcome outcome) {
    return outcome.getSerializedSize() <= MAX_OUTCOME_BYTES
        && Weight.of(outcome) <= MAX_OUTCOME_BYTES;
  }

  /** A small tree that uses each value once, so that joining it takes a few times its values. */
  private static boolean isSafe(Graph graph) {
    if (graph.getSerializedSize() > MAX_GRAPH_BYTES || Weight.of(graph) > MAX_GRAPH_BYTES) {
      return false;
    }
    BitSet used = new BitSet();
    Set<Task> tasks = new HashSet<>();
    int[] lists = new int[graph.getVerticesCount()];
    for (int v = 0; v < lists.length; v++) {
      Vertex vertex = graph.getVertices(v);
      for (int input : vertex.getInputsList()) {
        if (input < 0 || input >= v || used.get(input)) {
          return false;
        }
        used.set(input);
        lists[v] = Math.max(lists[v], lists[input]);
      }
      lists[v] +=
          vertex.getKind() == Vertex.Kind.ALL || vertex.getKind() == Vertex.Kind.CONCAT ? 1 : 0;
      if (lists[v] > MAX_NESTED_LISTS || (Join.hasTask(vertex) && !tasks.add(vertex.getTask()))) {
        return false;
      }
    }
    return true;
  }
}
