package quarry.core.graph;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.model.Hash;
import quarry.wire.Progress;

/**
 * How far the chains of tasks below one task had come under its earlier holders, and what orphans
 * spent on them.
 */
public final class EarlierPaths {
  private static final int MAX_TASKS = 8192;

  private final long startMicros;
  private final Map<Long, Long> spanMicros = new HashMap<>();
  private final Map<Long, Progress> costs = new HashMap<>();

  EarlierPaths(long startMicros) {
    this.startMicros = startMicros;
  }

  /** {@code task} is the first eight bytes of an ID. */
  public void add(long task, long micros) {
    if (micros > 0 && spanMicros.size() < MAX_TASKS) {
      spanMicros.merge(task, micros, Math::max);
    }
  }

  /** Of a task that no earlier holder has counted. */
  public void addCost(long task, Progress cost) {
    if (costs.size() < MAX_TASKS) {
      costs.putIfAbsent(
          task, Tally.regained(Tally.beyond(cost, Progress.getDefaultInstance())).build());
    }
  }

  /** Each home repeats a cost, which is given only once. */
  @Nullable Progress takeCost(Hash task) {
    return costs.replace(task.a(), Progress.getDefaultInstance());
  }

  long take(Hash task) {
    Long micros = spanMicros.remove(task.a());
    return micros == null ? 0 : startMicros + micros;
  }
}
