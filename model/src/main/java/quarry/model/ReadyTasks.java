package quarry.model;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import quarry.wire.Task;

/** The tasks of a {@link Join} that can run, for one who takes them from left to right. */
public final class ReadyTasks implements Join.Listener {
  private final TreeMap<Integer, Task> byVertex = new TreeMap<>();

  @Override
  public void ready(int vertex, Task task) {
    byVertex.put(vertex, task);
  }

  @Override
  public void needless(int vertex) {
    byVertex.remove(vertex);
  }

  public boolean isEmpty() {
    return byVertex.isEmpty();
  }

  /** There must be one. */
  public Map.Entry<Integer, Task> takeFirst() {
    return Objects.requireNonNull(byVertex.pollFirstEntry());
  }
}
