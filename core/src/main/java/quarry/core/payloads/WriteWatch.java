package quarry.core.payloads;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import quarry.core.kernel.Clock;
import quarry.core.kernel.PayloadDisk.Written;
import quarry.core.kernel.Repeater;
import quarry.core.kernel.Timings;

/**
 * Has a disk that hangs count as full. Otherwise a fetch would never end, and its peer would go on
 * saying that it is at the check or the loan that waits for it.
 */
final class WriteWatch {
  /** Ticks, so that a sleep in the middle of a write is no hang. */
  private static final int HUNG_AFTER_TICKS = 30;

  private final Clock clock;
  private final Repeater ticks;
  private final Map<Long, Consumer<Written>> waiting = new LinkedHashMap<>();
  private long serial;
  private int silentTicks;

  WriteWatch(Clock clock) {
    this.clock = clock;
    ticks = Repeater.onBeat(clock, Timings.TICK_MS, () -> !waiting.isEmpty(), this::tick);
  }

  /** Calls back once, and later. A hung disk is given no more until it has ended a write. */
  void watch(Consumer<Consumer<Written>> write, Consumer<Written> done) {
    if (silentTicks >= HUNG_AFTER_TICKS) {
      clock.after(0, () -> done.accept(Written.FULL));
      return;
    }
    long id = serial++;
    waiting.put(id, done);
    ticks.keepGoing();
    write.accept(written -> {
      silentTicks = 0;
      if (waiting.remove(id) != null) {
        done.accept(written);
      }
    });
  }

  private void tick() {
    if (!waiting.isEmpty() && ++silentTicks >= HUNG_AFTER_TICKS) {
      List<Consumer<Written>> overdue = List.copyOf(waiting.values());
      waiting.clear();
      overdue.forEach(done -> done.accept(Written.FULL));
    }
  }
}
