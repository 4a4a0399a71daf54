package quarry.core.transport;

/** What a machine lets the grid use unless its owner says otherwise, real or simulated. */
public final class DefaultCaps {
  public static final int TRAFFIC_MB_PER_DAY = 5000;
  public static final int DISK_MB = 4096;
  public static final int DEDICATED_DISK_MB = 32_768;

  /** What is kept back of the disk for the votes and results of saved jobs. */
  public static final int RESERVED_DISK_PERCENT = 10;

  private DefaultCaps() {}

  /** The last tenth is for delivering results, and for the jobs that a peer already keeps. */
  public static boolean isNearTrafficCap(long capBytes, long usedBytes) {
    return usedBytes >= capBytes / 10 * 9;
  }
}
