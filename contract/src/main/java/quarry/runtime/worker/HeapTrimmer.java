package quarry.runtime.worker;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Keeps a long-lived JVM's memory near what it needs. Left alone, the serial collector lets garbage
 * fill its old generation up to the heap's cap before it looks there, and gives nothing back.
 */
public final class HeapTrimmer {
  /**
   * The heap shrinks over four full collections, and the C library's follows. Shrinking at once
   * would starve the young generation of a job that builds large structures, and halve its speed.
   */
  public static final List<String> JVM_FLAGS =
      List.of("-XX:+UseSerialGC", "-Xms8m", "-XX:TrimNativeHeapInterval=30000");

  private static final double GROWTH = 0.5;

  /** The growth that is allowed falls to nothing in this time, so what jobs left behind goes. */
  private static final long LONGEST_GAP_NANOS = Duration.ofMinutes(5).toNanos();

  /**
   * A large live heap is slow to collect, so it is collected less often. A pause counts by its CPU
   * time: on a busy machine it lasts many times longer, and memory is scarce just then.
   */
  private static final int REST_PER_PAUSE = 200;

  /** A small heap that has doubled, as when bulk passes through it, rests so many times less. */
  private static final int HASTE = 10;

  private static final long SMALL_BYTES = 64 << 20;

  private final LongSupplier clockNanos;
  private final LongSupplier cpuNanos;
  private long trimmedBytes = Runtime.getRuntime().totalMemory();
  private long trimmedAtNanos;
  private long restNanos;

  HeapTrimmer(LongSupplier clockNanos, LongSupplier cpuNanos) {
    this.cpuNanos = cpuNanos;
    this.clockNanos = clockNanos;
    trimmedAtNanos = clockNanos.getAsLong();
  }

  /** Call it once in a process. */
  @SuppressWarnings("FutureReturnValueIgnored") // It runs until the process ends.
  public static void start() {
    Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("heap-trimmer").daemon().factory())
        .scheduleWithFixedDelay(
            new HeapTrimmer(System::nanoTime, CpuGauge::processNanos)::look,
            1,
            1,
            TimeUnit.SECONDS);
  }

  void look() {
    long nowNanos = clockNanos.getAsLong();
    long gapNanos = nowNanos - trimmedAtNanos;
    double allowed = 1 + GROWTH * (1 - (double) gapNanos / LONGEST_GAP_NANOS);
    long dueNanos =
        Runtime.getRuntime().totalMemory() >= 2 * trimmedBytes && trimmedBytes <= SMALL_BYTES
            ? restNanos / HASTE
            : restNanos;
    if (gapNanos >= dueNanos && Runtime.getRuntime().totalMemory() >= allowed * trimmedBytes) {
      long cpuBeforeNanos = cpuNanos.getAsLong();
      System.gc();
      trimmedBytes = Runtime.getRuntime().totalMemory();
      trimmedAtNanos = clockNanos.getAsLong();
      restNanos =
          REST_PER_PAUSE
              * Math.min(trimmedAtNanos - nowNanos, cpuNanos.getAsLong() - cpuBeforeNanos);
    }
  }
}
