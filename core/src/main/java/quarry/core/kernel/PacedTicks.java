package quarry.core.kernel;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.function.ToIntFunction;

/**
 * Ticks many jobs in turn, and no faster than what they send can be answered. Their timeouts count
 * ticks, so a crowd stretches them all, where it would otherwise time out on its own backlog.
 */
public final class PacedTicks<T> {
  private final Monitor monitor;
  private final Deque<T> waiting = new ArrayDeque<>(0);
  private int sent;

  public PacedTicks(Monitor monitor) {
    this.monitor = monitor;
  }

  /**
   * Goes on with the round, or begins one. No job has two ticks in one beat.
   *
   * @param tick says how many messages it has caused. It may get a job that has gone meanwhile.
   */
  public void beat(Collection<T> jobs, int messages, ToIntFunction<T> tick) {
    if (waiting.isEmpty()) {
      waiting.addAll(jobs);
    }
    sent = 0;
    while (sent < messages && !waiting.isEmpty()) {
      monitor.guard(() -> sent += tick.applyAsInt(waiting.remove()));
    }
  }
}
