package quarry.sim.faults;

import quarry.sim.world.SimDisk;

/** The ways in which a disk can fail its writer while it can still be read. */
public enum DiskFault {
  FULL,
  HUNG,
  READ_ONLY,
  AT_ITS_LIMIT,
  /** The database takes writes, but no stamp can be made. */
  OUT_OF_INODES,
  PAYLOADS_FULL,
  PAYLOADS_HUNG,
  /** It works, but a sync takes longer than a keeper waits for one. */
  CRAWLING;

  private static final long CRAWL_MS = 25_000;

  /** Begins or ends it. */
  public void set(SimDisk disk, boolean isOn) {
    switch (this) {
      case FULL -> disk.setFull(isOn);
      case HUNG -> disk.setHung(isOn);
      case READ_ONLY -> disk.setReadOnly(isOn);
      case AT_ITS_LIMIT -> disk.setAtLimit(isOn);
      case OUT_OF_INODES -> disk.setStampless(isOn);
      case PAYLOADS_FULL -> disk.payloads().setFull(isOn);
      case PAYLOADS_HUNG -> disk.payloads().setHung(isOn);
      case CRAWLING -> disk.setExtraSyncMs(isOn ? CRAWL_MS : 0);
    }
  }
}
