package quarry.lab.peer;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import quarry.peer.Metrics;

/**
 * Writes down how a peer's metrics change. A line has the Unix time in milliseconds, and then
 * {@code name+growth} for each counter and {@code name=level} for each gauge that has changed.
 */
final class MetricsLog {
  private static final long PERIOD_S = 2;

  private final Metrics metrics;
  private final Path file;
  private Map<String, Long> counters = Map.of();
  private Map<String, Long> gauges = Map.of();

  MetricsLog(Metrics metrics, Path file) {
    this.metrics = metrics;
    this.file = file;
  }

  static void start(Metrics metrics, Path file) {
    Future<?> _ =
        Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().name("lab-log").factory())
            .scheduleWithFixedDelay(
                new MetricsLog(metrics, file)::write, PERIOD_S, PERIOD_S, TimeUnit.SECONDS);
  }

  void write() {
    Map<String, Long> oldCounters = counters;
    Map<String, Long> oldGauges = gauges;
    counters = metrics.counters();
    gauges = metrics.gauges();
    StringBuilder line = new StringBuilder().append(System.currentTimeMillis());
    counters.forEach((name, count) -> {
      long growth = count - oldCounters.getOrDefault(name, 0L);
      if (growth != 0) {
        line.append(' ').append(name).append('+').append(growth);
      }
    });
    gauges.forEach((name, level) -> {
      if (!level.equals(oldGauges.get(name))) {
        line.append(' ').append(name).append('=').append(level);
      }
    });
    try {
      Files.writeString(file, line.append('\n'), CREATE, APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
