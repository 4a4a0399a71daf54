package quarry.runtime.engine;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.model.Join;
import quarry.model.ReadyTasks;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/** Follows the steps of one task's subtree, depth first and from left to right. */
public final class Walk {
  /** A graph that is being resolved. */
  private static final class Level {
    final ReadyTasks ready = new ReadyTasks();
    final Join join;
    int running;

    Level(Graph graph) {
      join = new Join(graph, ready);
    }
  }

  private final ArrayDeque<Level> levels = new ArrayDeque<>();
  private @Nullable Outcome outcome;

  /** Takes the outcome or graph of the running step. */
  public void take(StepReport report) {
    if (report.hasGraph()) {
      levels.addLast(new Level(report.getGraph()));
    } else {
      deliver(report.getOutcome());
    }
  }

  /** Makes the leftmost ready task the running step. Null once there is an {@link #outcome}. */
  public @Nullable Task next() {
    while (!levels.isEmpty()) {
      Level level = levels.getLast();
      Outcome result = level.join.result();
      if (result == null) {
        Map.Entry<Integer, Task> next = level.ready.takeFirst();
        level.running = next.getKey();
        return next.getValue();
      }
      levels.removeLast();
      deliver(result);
    }
    return null;
  }

  /** The payloads that this running step, or one after it, may still need. */
  public Set<Payload> payloadsFrom(Task running) {
    Set<Payload> needed = new HashSet<>(running.getPayloadsList());
    for (Level level : levels) {
      List<Vertex> vertices = level.join.graph().getVerticesList();
      for (int v = 0; v < vertices.size(); v++) {
        if (level.join.outcome(v) == null && v != level.running) {
          needed.addAll(vertices.get(v).getTask().getPayloadsList());
          vertices.get(v).getInputsList().stream()
              .map(level.join::outcome)
              .filter(Objects::nonNull)
              .forEach(input -> needed.addAll(input.getPayloadsList()));
        }
      }
    }
    return needed;
  }

  public @Nullable Outcome outcome() {
    return outcome;
  }

  private void deliver(Outcome result) {
    if (levels.isEmpty()) {
      outcome = result;
    } else {
      levels.getLast().join.resolve(levels.getLast().running, result);
    }
  }
}
