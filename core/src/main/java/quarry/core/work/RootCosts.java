package quarry.core.work;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quarry.wire.Progress;
import quarry.wire.WorkMessage;

/**
 * What a keeper counts itself, since it outlasts the root's holders: CPU time, and want of cores.
 */
final class RootCosts {
  private static final int MAX_SOURCES = 32;

  /** The running total of each peer that has held the root. Keepers tell each other of them. */
  private final Map<Long, Long> totals = new LinkedHashMap<>(2);

  private long countedMs;
  private long corelessMs;
  private boolean isCoreless = true;

  RootCosts(long nowMs) {
    countedMs = nowMs;
  }

  void hear(WorkMessage.Total total) {
    totals.merge(
        total.getSource(), Math.clamp(total.getMicros(), 0, CpuMeter.MAX_MICROS), Math::max);
    if (totals.size() > MAX_SOURCES) {
      totals.values().remove(Collections.min(totals.values()));
    }
  }

  List<WorkMessage.Total> totals(ByteString jobId) {
    return totals.entrySet().stream()
        .map(it ->
            WorkMessage.Total.newBuilder()
                .setJobId(jobId)
                .setSource(it.getKey())
                .setMicros(it.getValue())
                .build())
        .toList();
  }

  /** Counts the time since the last call, and puts the counts in the job's progress. */
  void addTo(Progress.Builder sum, boolean isUnheld, long nowMs) {
    corelessMs += isCoreless ? nowMs - countedMs : 0;
    countedMs = nowMs;
    isCoreless = isUnheld || sum.getReady() > 0;
    sum.setCorelessMs(corelessMs)
        .setSpentMicros(totals.values().stream().mapToLong(it -> it).sum());
  }
}
