package quarry.core.kernel;

/** Tells whether one sender's long messages arrive slowly. */
public final class SlowSenderDetector {
  private static final long SLOW_BYTES_PER_MS = 1024;
  private static final long GRACE_MS = 100;

  /** Connections that share a full link each stall for seconds at a time. */
  public static final long LASTS_MS = 5_000;

  private final long stallMs;
  private int missingBytes;
  private int wholeBytes;
  private long begunMs;
  private long movedMs;
  private long slowUntilMs = Long.MIN_VALUE;

  public SlowSenderDetector() {
    this(LASTS_MS);
  }

  /** For a message that may show no progress for so long, and still be coming. */
  public SlowSenderDetector(long stallMs) {
    this.stallMs = stallMs;
  }

  /** To be told after each packet how much of a long message is still to come. */
  public void note(int missing, long nowMs) {
    if (missing == missingBytes) {
      return;
    }
    boolean begins = missing > missingBytes;
    missingBytes = missing;
    movedMs = nowMs;
    if (begins) {
      wholeBytes = missing;
      begunMs = nowMs;
    } else if (isBehind(nowMs)) {
      slowUntilMs = nowMs + LASTS_MS;
    }
  }

  public boolean isSlow(long nowMs) {
    return nowMs < slowUntilMs
        || (missingBytes > 0 && nowMs < movedMs + stallMs && isBehind(nowMs));
  }

  /** Whether that is a long time for so many bytes. */
  public static boolean isSlow(long bytes, long tookMs) {
    return tookMs > GRACE_MS + bytes / SLOW_BYTES_PER_MS;
  }

  private boolean isBehind(long nowMs) {
    return isSlow(wholeBytes - missingBytes, nowMs - begunMs);
  }
}
