package quarry.core.work;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import quarry.wire.Progress;

/** A keeper's word on why a job that gets on has tasks which find no core. */
final class SlowReasons {
  /** So long must tasks have been ready, and so long is another job of its owner's remembered. */
  private static final long LASTING_MS = 8_000;

  /** A smaller part of the cores explains little. */
  private static final double TELLING_PART = 0.2;

  private long contentMs;
  private long siblingMs = Long.MIN_VALUE;

  SlowReasons(long nowMs) {
    contentMs = nowMs;
  }

  /** Empty if the job has all the cores that it can use, or all that there are. */
  String of(
      Progress.Builder sum, Progress.Rivals rivals, boolean keepsSibling, int peers, long nowMs) {
    contentMs = sum.getReady() == 0 ? nowMs : contentMs;
    siblingMs = keepsSibling || rivals.getHasSibling() ? nowMs : siblingMs;
    long busy = Integer.toUnsignedLong(rivals.getGridCores());
    if (nowMs - contentMs < LASTING_MS || busy == 0) {
      return "";
    }
    long others = busy - Math.clamp(rivals.getResearcherCores(), 0, busy);
    List<String> reasons = new ArrayList<>();
    if (others >= TELLING_PART * (double) busy) {
      reasons.add(
          String.format(
              Locale.ROOT,
              "other researchers' shares take %,d of the %,d cores at work",
              others,
              busy));
    }
    if (siblingMs > nowMs - LASTING_MS) {
      reasons.add("its owner's other jobs want the same cores");
    }
    if (busy <= (1 - TELLING_PART) * peers) {
      reasons.add(
          String.format(
              Locale.ROOT,
              "at least %,d of the %,d peers online are paused, or have not taken its tasks",
              peers - busy,
              peers));
    }
    return String.join("; ", reasons);
  }
}
