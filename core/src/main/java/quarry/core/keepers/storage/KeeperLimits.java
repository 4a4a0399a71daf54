package quarry.core.keepers.storage;

/**
 * What one keeper takes on. At a limit it turns new jobs away, and at twice the limit it puts off
 * jobs that it had offered a seat to. Hand-overs and copies of saved jobs pass these limits.
 */
public record KeeperLimits(Load perResearcher, Load perKeeper) {
  public static final KeeperLimits DEFAULT =
      new KeeperLimits(new Load(256, 50_000, 4L << 30), new Load(2_048, 100_000, 16L << 30));

  /** Jobs that have not ended, records of all jobs, and the bytes of records and blobs. */
  public record Load(int runningJobs, int records, long bytes) {
    static final Load NONE = new Load(0, 0, 0);

    Load atMost(Load limit) {
      return new Load(
          Math.min(runningJobs, limit.runningJobs),
          Math.min(records, limit.records),
          Math.min(bytes, limit.bytes));
    }

    Load less(long fewerBytes) {
      return new Load(runningJobs, records, bytes - fewerBytes);
    }

    Load plus(Load other, int times) {
      return new Load(
          runningJobs + times * other.runningJobs,
          records + times * other.records,
          bytes + times * other.bytes);
    }
  }
}
