package quarry.core.facts;

import quarry.core.job.Job;

/**
 * How many bytes of values may still be copied, in a check, by the joins of graphs that one member
 * alone vouches for, as at f = 0. A few hundred bytes of graph can double a value thirty times.
 */
public final class CopyRoom {
  private static final long MAX_BYTES = 64 << 20;
  private static final long SPARE_BYTES = 2 << 20;
  private static final int COPIES = 8;

  private long bytes;

  private CopyRoom(long bytes) {
    this.bytes = bytes;
  }

  /** For items to check that came in so many bytes. */
  public static CopyRoom ofChecker(long receivedBytes) {
    CopyRoom room = new CopyRoom(SPARE_BYTES);
    room.paidFor(receivedBytes);
    return room;
  }

  /** Whether one member can get any graph certified in this job. */
  public static boolean isNeededIn(Job job) {
    return job.collusion() == 0;
  }

  /** So many bytes have been received or computed, and may be copied a few times. */
  public void paidFor(long more) {
    bytes = Math.min(MAX_BYTES, bytes + COPIES * more);
  }

  /** Says whether there was room. */
  public boolean take(long copied) {
    boolean fits = copied <= bytes;
    bytes -= fits ? copied : 0;
    return fits;
  }
}
