package quarry.core.graph;

import java.util.HashMap;
import java.util.Map;
import quarry.model.Hash;

/** How far the chains of tasks below one task had come under its earlier holders. */
public final class EarlierPaths {
  private static final int MAX_TASKS = 8192;

  private final long startMicros;
  private final Map<Long, Long> spanMicros = new HashMap<>();

  EarlierPaths(long startMicros) {
    this.startMicros = startMicros;
  }

  /** {@code task} is the first eight bytes of an ID. */
  public void add(long task, long micros) {
    if (micros > 0 && spanMicros.size() < MAX_TASKS) {
      spanMicros.merge(task, micros, Math::max);
    }
  }

  long take(Hash task) {
    Long micros = spanMicros.remove(task.a());
    return micros == null ? 0 : startMicros + micros;
  }
}
