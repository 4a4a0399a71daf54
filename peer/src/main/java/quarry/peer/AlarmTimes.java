package quarry.peer;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import quarry.peer.client.Alarms;

/** When a peer last raised each alarm. The gravest restart it, so these outlast its counters. */
public final class AlarmTimes {
  private static final Duration KEPT = Duration.ofDays(1);

  /** The disk may be what has failed, so the process keeps them too. */
  private static final Map<Path, AlarmTimes> BY_FOLDER = new ConcurrentHashMap<>();

  private final Map<String, Long> lastMs = new ConcurrentHashMap<>();

  AlarmTimes() {}

  static AlarmTimes of(Path folder) {
    return BY_FOLDER.computeIfAbsent(folder, _ -> new AlarmTimes());
  }

  /** Does nothing for a counter that is no alarm. */
  void raise(String name, long unixMs) {
    if (Alarms.MEANINGS.containsKey(name)) {
      lastMs.merge(name, unixMs, Math::max);
    }
  }

  /** Those of the last day, in Unix milliseconds. One that a wrong clock dated later is of now. */
  public Map<String, Long> recentMs() {
    long nowMs = Instant.now().toEpochMilli();
    lastMs.replaceAll((_, ms) -> Math.min(ms, nowMs));
    lastMs.values().removeIf(ms -> ms < nowMs - KEPT.toMillis());
    return new TreeMap<>(lastMs);
  }
}
