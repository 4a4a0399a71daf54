package quarry.peer.net;

import java.time.Duration;
import java.util.function.LongSupplier;
import quarry.core.kernel.Heap;

/** Measures the real heap. Only a collection tells garbage from the rest, so a refusal has one. */
public final class JvmHeap implements Heap {
  public static final Heap OWN =
      new JvmHeap(
          Runtime.getRuntime().maxMemory(),
          () -> Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory(),
          System::gc,
          System::nanoTime);

  /** A heap that was really full is collected for a tenth of the time at most. */
  private static final int REST_PER_PAUSE = 9;

  private static final long LEAST_REST_NANOS = Duration.ofSeconds(1).toNanos();

  /** If it had this part of itself to spare, it is most likely full of garbage. */
  private static final int SPARE_PART = 16;

  private final long maxBytes;
  private final LongSupplier usedBytes;
  private final Runnable collect;
  private final LongSupplier clockNanos;
  private long liveBytes;
  private long restsUntilNanos;

  JvmHeap(long maxBytes, LongSupplier usedBytes, Runnable collect, LongSupplier clockNanos) {
    this.maxBytes = maxBytes;
    this.usedBytes = usedBytes;
    this.collect = collect;
    this.clockNanos = clockNanos;
    restsUntilNanos = clockNanos.getAsLong();
  }

  @Override
  public synchronized boolean hasRoom(Use use, long bytes) {
    long mostBytes = use.limitIn(maxBytes) - bytes;
    if (usedBytes.getAsLong() <= mostBytes) {
      return true;
    }
    long startNanos = clockNanos.getAsLong();
    if (liveBytes + maxBytes / SPARE_PART > mostBytes && startNanos - restsUntilNanos < 0) {
      return false;
    }
    collect.run();
    liveBytes = usedBytes.getAsLong();
    long endNanos = clockNanos.getAsLong();
    restsUntilNanos =
        endNanos + Math.max(LEAST_REST_NANOS, REST_PER_PAUSE * (endNanos - startNanos));
    return liveBytes <= mostBytes;
  }
}
