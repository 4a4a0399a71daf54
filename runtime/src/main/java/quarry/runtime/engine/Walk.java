package quarry.runtime.engine;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.model.Join;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.StepReport;
import quarry.wire.Task;

/** Follows the steps of one task's subtree, depth first and from left to right. */
public final class Walk {
  /** A graph that is being resolved. */
  private static final class Level implements Join.Listener {
    final TreeMap<Integer, Task> ready = new TreeMap<>();
    final Join join;
    int running;
    long bytes;

    Level(Graph graph) {
      join = new Join(graph, this);
    }

    @Override
    public void ready(int vertex, Task task) {
      ready.put(vertex, task);
    }

    @Override
    public void needless(int vertex) {
      ready.remove(vertex);
    }
  }

  private final ArrayDeque<Level> levels = new ArrayDeque<>();
  private @Nullable Outcome outcome;
  private long heldBytes;

  /** Whether it is the costly half of a {@link quarry.api.CheckedTask}. */
  public static boolean solves(Task task) {
    return Body.parse(task.getBody()).kind() == Body.SOLVE;
  }

  /** Whether it is the other half, which spawns nothing and is never lent. */
  public static boolean checks(Task task) {
    return Body.parse(task.getBody()).kind() == Body.CHECK;
  }

  /** Takes the outcome or graph of the running step. */
  public void take(StepReport report) {
    if (report.hasGraph()) {
      levels.addLast(new Level(report.getGraph()));
      hold(report.getGraph().getSerializedSize());
    } else {
      deliver(report.getOutcome());
    }
  }

  /** Makes this vertex of the latest graph the running step, and says whether it is needed. */
  public boolean carryOn(int begun) {
    Level level = levels.getLast();
    level.running = begun;
    return level.ready.remove(begun) != null;
  }

  /** Makes the leftmost ready task the running step. Null once there is an {@link #outcome}. */
  public @Nullable Task next() {
    while (!levels.isEmpty()) {
      Level level = levels.getLast();
      Outcome result = level.join.result();
      if (result == null) {
        Map.Entry<Integer, Task> next = level.ready.pollFirstEntry();
        level.running = next.getKey();
        return next.getValue();
      }
      heldBytes -= levels.removeLast().bytes;
      deliver(result);
    }
    return null;
  }

  public @Nullable Outcome outcome() {
    return outcome;
  }

  public int openGraphs() {
    return levels.size();
  }

  /** The encoded size of the open graphs and the outcomes in them. */
  public long heldBytes() {
    return heldBytes;
  }

  private void deliver(Outcome result) {
    if (levels.isEmpty()) {
      outcome = result;
    } else {
      levels.getLast().join.resolve(levels.getLast().running, result);
      hold(result.getSerializedSize());
    }
  }

  private void hold(int bytes) {
    levels.getLast().bytes += bytes;
    heldBytes += bytes;
  }
}
