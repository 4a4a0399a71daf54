package quarry.core.graph;

import quarry.wire.Progress;

/**
 * The chains of tasks that lead to some point of a job, for its profile.
 *
 * @param spanMicros the CPU time of the longest
 * @param waits where the one that ended last was held up
 * @param endMs when that ended
 */
public record Path(long spanMicros, Progress.Waits waits, long endMs) {
  static final Path NONE = new Path(0, Progress.Waits.getDefaultInstance(), Long.MIN_VALUE);

  /** This path with more waits. */
  Path plus(Progress.WaitsOrBuilder more, long nowMs) {
    Progress.Waits.Builder sum =
        Progress.Waits.newBuilder()
            .setCoreMs(waits.getCoreMs() + more.getCoreMs())
            .setTravelMs(waits.getTravelMs() + more.getTravelMs())
            .setDataMs(waits.getDataMs() + more.getDataMs())
            .setCheckMs(waits.getCheckMs() + more.getCheckMs())
            .setRecoveryMs(waits.getRecoveryMs() + more.getRecoveryMs());
    return new Path(spanMicros, sum.build(), nowMs);
  }

  Path atLeast(long micros) {
    return micros > spanMicros ? new Path(micros, waits, endMs) : this;
  }

  /** The point at which both have ended. */
  Path then(Path other) {
    Path last = other.endMs >= endMs ? other : this;
    long span = Math.max(spanMicros, other.spanMicros);
    return span == last.spanMicros ? last : new Path(span, last.waits, last.endMs);
  }
}
