package quarry.runtime.worker;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Makes the young generation large while steps allocate, and small again when they have stopped. A
 * collection has a fixed cost and stops every step, so in the 5 MB of an idle worker they take a
 * quarter of the time.
 *
 * <p>The serial collector gives the young generation half the size of the old one, after each full
 * collection. The flags that say how much of the old one is left free may be set at any time, and
 * free space that was never used costs no memory.
 */
final class Nursery {
  private static final HotSpotDiagnosticMXBean VM =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private static final Runtime HEAP = Runtime.getRuntime();
  private static final String LEAST_FREE = "MinHeapFreeRatio";
  private static final String MOST_FREE = "MaxHeapFreeRatio";

  /** Growing takes two full collections, which the young ones for this much about pay for. */
  private static final long BUSY_BYTES = 128 << 20;

  private static final long BYTES_PER_STEP = 64 << 20;

  /** The heap shrinks over so many full collections. */
  private static final int SHRINKING_STEPS = 4;

  private final String leastFree = VM.getVMOption(LEAST_FREE).getValue();
  private final String mostFree = VM.getVMOption(MOST_FREE).getValue();
  private final Executor later;
  private long allocatedBytes;

  /**
   * What was allocated while it was too small, less what was allocated otherwise. Steps overlap
   * briefly in any long job, and that is no reason to double it.
   */
  private long crampedBytes;

  /** What it was last grown to, or 0. */
  private long youngBytes;

  Nursery() {
    this(CompletableFuture.delayedExecutor(30, TimeUnit.SECONDS, Runnable::run));
  }

  Nursery(Executor later) {
    this.later = later;
  }

  /** A step has allocated so much, while so many are running. */
  synchronized void allocated(long bytes, int steps) {
    allocatedBytes += bytes;
    long wantedBytes =
        Math.min(BYTES_PER_STEP * Integer.highestOneBit(steps), HEAP.maxMemory() / 8);
    crampedBytes = Math.max(0, crampedBytes + (wantedBytes > youngBytes ? bytes : -bytes));
    if (crampedBytes >= BUSY_BYTES) {
      crampedBytes = 0;
      if (youngBytes == 0) {
        later.execute(this::shrinkIfIdle);
      }
      youngBytes = wantedBytes;
      grow();
    }
  }

  private void grow() {
    if (HEAP.totalMemory() < 3 * youngBytes) {
      // A few live arrays in the young generation would make the new one several times too large.
      System.gc();
      String free = freePercent();
      VM.setVMOption(MOST_FREE, free);
      VM.setVMOption(LEAST_FREE, free);
      System.gc();
      VM.setVMOption(LEAST_FREE, leastFree);
    }
  }

  /** The same share of more live data would be a larger heap, so it is set again now and then. */
  private String freePercent() {
    long percent = 100 - 100 * liveBytes() / (2 * youngBytes);
    return "" + Math.clamp(percent, Long.parseLong(mostFree), 99);
  }

  private static long liveBytes() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().equals("Tenured Gen"))
        .mapToLong(pool -> pool.getCollectionUsage().getUsed())
        .sum();
  }

  private synchronized void shrinkIfIdle() {
    if (allocatedBytes >= BUSY_BYTES) {
      allocatedBytes = 0;
      VM.setVMOption(MOST_FREE, freePercent());
      later.execute(this::shrinkIfIdle);
      return;
    }
    youngBytes = 0;
    VM.setVMOption(MOST_FREE, mostFree);
    for (int i = 0; i < SHRINKING_STEPS; i++) {
      System.gc();
    }
  }
}
