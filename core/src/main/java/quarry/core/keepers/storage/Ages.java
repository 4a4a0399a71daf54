package quarry.core.keepers.storage;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import quarry.core.kernel.Disk;
import quarry.wire.SkippedDates;

/**
 * Says how old something is for certain, since the date may be set to anything. Of the dates that
 * it has skipped, or that went by while the peer was off or asleep, only a few count, and not at
 * once.
 */
public final class Ages {
  private static final String TABLE = "keeper_dates_1";
  private static final long LEAST_LEAP_MS = 60_000;

  /** A date that is wrong by mistake is mostly set right sooner. */
  private static final long PROBATION_MS = 3_600_000;

  /** This part of the retention is believed of each leap, which covers a weekend. */
  private static final int BELIEVED_PART = 10;

  private static final int MAX_LEAPS = 64;

  /** Two dates, and a time by the steady clock. */
  private record Leap(long fromMs, long toMs, long seenAtMs) {
    long lengthMs() {
      return toMs - fromMs;
    }
  }

  private final KeeperContext keeperContext;

  /** In order, and none overlaps another. */
  private final List<Leap> leaps = new ArrayList<>(0);

  private long lastWallMs;
  private long lastNowMs;
  private long storedWallMs;

  Ages(KeeperContext keeperContext) {
    this.keeperContext = keeperContext;
    lastNowMs = keeperContext.nowMs();
    lastWallMs = keeperContext.wallMs();
    storedWallMs = lastWallMs;
  }

  /** {@code latestMs} is the latest date in any record, for a disk that has stored none here. */
  void start(long latestMs) {
    SkippedDates stored =
        RecordStore.read(keeperContext.env(), TABLE, ByteString.EMPTY, SkippedDates.parser());
    lastNowMs = keeperContext.nowMs();
    lastWallMs = stored == null ? latestMs : stored.getLatestMs();
    storedWallMs = lastWallMs;
    if (stored != null) {
      stored
          .getSpansList()
          .forEach(it -> leaps.add(new Leap(it.getFromMs(), it.getToMs(), lastNowMs)));
    }
    readDate();
  }

  /** At least this much time has passed since that date. */
  public long since(long dateMs) {
    readDate();
    long ageMs = lastWallMs - dateMs;
    for (Leap leap : leaps) {
      long doubtedFromMs = leap.fromMs + (isNew(leap) ? 0 : believedMs());
      ageMs -= Math.max(0, leap.toMs - Math.max(doubtedFromMs, dateMs));
    }
    return ageMs;
  }

  /** The date to store with something whose age will be asked. */
  public long dateMs() {
    readDate();
    return lastWallMs;
  }

  private void readDate() {
    long wallMs = keeperContext.wallMs();
    long nowMs = keeperContext.nowMs();
    long expectedMs = lastWallMs + nowMs - lastNowMs;
    lastWallMs = wallMs;
    lastNowMs = nowMs;
    if (wallMs > expectedMs + LEAST_LEAP_MS) {
      leaps.add(new Leap(expectedMs, wallMs, nowMs));
      if (leaps.size() > MAX_LEAPS) {
        leaps.remove(Collections.min(leaps, Comparator.comparingLong(Leap::lengthMs)));
      }
    } else if (wallMs < expectedMs - LEAST_LEAP_MS) {
      // The later dates are yet to come.
      leaps.replaceAll(it -> new Leap(it.fromMs, Math.min(it.toMs, wallMs), it.seenAtMs));
      leaps.removeIf(it -> it.lengthMs() <= 0);
    }
    leaps.removeIf(it -> !isNew(it) && it.lengthMs() <= believedMs());
    if (Math.abs(wallMs - storedWallMs) > Math.max(LEAST_LEAP_MS, believedMs() / BELIEVED_PART)) {
      store();
    }
  }

  /** If this fails, the next start doubts all dates since the last time. */
  private void store() {
    storedWallMs = lastWallMs;
    SkippedDates.Builder row = SkippedDates.newBuilder().setLatestMs(lastWallMs);
    leaps.stream()
        .filter(it -> it.lengthMs() > believedMs())
        .forEach(it -> row.addSpansBuilder().setFromMs(it.fromMs).setToMs(it.toMs));
    Disk.Change change = new Disk.Change(TABLE, ByteString.EMPTY, row.build().toByteString());
    keeperContext.env().disk().write(List.of(change), _ -> {});
  }

  private boolean isNew(Leap leap) {
    return lastNowMs - leap.seenAtMs < Math.min(PROBATION_MS, believedMs());
  }

  private long believedMs() {
    return keeperContext.charter().getRetentionMs() / BELIEVED_PART;
  }
}
