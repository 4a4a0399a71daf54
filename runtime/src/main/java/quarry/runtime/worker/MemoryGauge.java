package quarry.runtime.worker;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import quarry.wire.FromWorker;

/**
 * The most memory that one thread's running task can hold: what it has allocated, or all that is in
 * the heap if that is less. A worker that runs out ends at once, so the peer must know beforehand.
 */
final class MemoryGauge {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final Runtime HEAP = Runtime.getRuntime();
  private static final long NOTABLE_BYTES = HEAP.maxMemory() / 64;
  private static final long CROWDING_BYTES = HEAP.maxMemory() / 16;

  /** Less than half, or a heap that is nearly half live would be collected again and again. */
  private static final long CROWDED_LIVE_BYTES = HEAP.maxMemory() / 8 * 3;

  private final LongConsumer allocated;
  private long call = -1;
  private long lastBytes = THREADS.getCurrentThreadAllocatedBytes();
  private long bytesBeforeCall;
  private long toldBytes;
  private long leastUsedBytes;
  private boolean crowds;

  /** {@code allocated} hears of all that the thread allocates. */
  MemoryGauge(LongConsumer allocated) {
    this.allocated = allocated;
  }

  /** The figure, if it has changed enough to tell. Each call of the engine has a new number. */
  FromWorker.Hunger.@Nullable Builder news(long runningCall) {
    if (runningCall != call) {
      call = runningCall;
      bytesBeforeCall = lastBytes;
      toldBytes = 0;
      leastUsedBytes = Long.MAX_VALUE;
    }
    long bytesBefore = lastBytes;
    lastBytes = THREADS.getCurrentThreadAllocatedBytes();
    if (lastBytes > bytesBefore) {
      allocated.accept(lastBytes - bytesBefore);
    }
    if (lastBytes - bytesBeforeCall < NOTABLE_BYTES) {
      return null;
    }
    long usedBytes = usedBytes();
    leastUsedBytes = Math.min(leastUsedBytes, usedBytes);
    long bytes = Math.min(lastBytes - bytesBeforeCall, usedBytes);
    boolean crowded = crowds;
    crowds = crowds || (bytes >= CROWDING_BYTES && usedBytes > HEAP.maxMemory() / 2 && isLive());
    if (crowds == crowded && bytes < Math.max(NOTABLE_BYTES, toldBytes + toldBytes / 16)) {
      return null;
    }
    toldBytes = bytes;
    return FromWorker.Hunger.newBuilder()
        .setMib((int) Math.ceilDiv(bytes, 1 << 20))
        .setCrowds(crowds);
  }

  /** What the heap held before this task is mostly garbage, which is quick to collect. */
  private boolean isLive() {
    if (usedBytes() - leastUsedBytes < CROWDED_LIVE_BYTES) {
      System.gc();
    }
    return usedBytes() >= CROWDED_LIVE_BYTES;
  }

  private static long usedBytes() {
    return HEAP.totalMemory() - HEAP.freeMemory();
  }

  /** The run was cancelled. What it leaves must not make the next task seem to crowd the heap. */
  void abandon() {
    if (crowds) {
      System.gc();
    }
  }
}
