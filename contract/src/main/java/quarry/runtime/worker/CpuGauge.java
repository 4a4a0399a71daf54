package quarry.runtime.worker;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleConsumer;

/**
 * How many cores this process keeps busy. Each process reads its own, since on macOS the JDK gives
 * no CPU time for any other.
 */
public final class CpuGauge {
  private static final double NOTABLE_CORES = 0.05;

  private long lastNanos = System.nanoTime();
  private long lastCpuNanos;
  private double reportedCores;

  /** Gives each second's figure while one is due, and otherwise if it has changed. */
  @SuppressWarnings("FutureReturnValueIgnored") // It runs until the process ends.
  static void report(BooleanSupplier isDue, DoubleConsumer cores) {
    CpuGauge gauge = new CpuGauge();
    Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("cpu-gauge").daemon().factory())
        .scheduleWithFixedDelay(
            () -> gauge.read(isDue.getAsBoolean(), cores), 1, 1, TimeUnit.SECONDS);
  }

  static long processNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }

  /** The mean since the last call. */
  public double cores() {
    long cpuNanos = processNanos();
    long nanos = System.nanoTime();
    double cores = (double) (cpuNanos - lastCpuNanos) / Math.max(1, nanos - lastNanos);
    lastNanos = nanos;
    lastCpuNanos = cpuNanos;
    return cores;
  }

  private void read(boolean isDue, DoubleConsumer listener) {
    double cores = cores();
    if (isDue || Math.abs(cores - reportedCores) > NOTABLE_CORES) {
      reportedCores = cores;
      listener.accept(cores);
    }
  }
}
