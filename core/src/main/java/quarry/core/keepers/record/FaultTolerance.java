package quarry.core.keepers.record;

import quarry.wire.Charter;

/** How many lying (b) and crashed (c) keepers a committee survives at once. */
public record FaultTolerance(int lying, int crashed, Spare spare) {
  /**
   * One more seat and vote for a committee that allows for no liar. Without it, c lost keepers
   * leave too few for one that restarts to catch up from.
   */
  public enum Spare {
    NONE,
    VACANT,
    SEATED
  }

  public FaultTolerance(int lying, int crashed) {
    this(lying, crashed, Spare.NONE);
  }

  /**
   * The shape of a job's committees. There are at least as many liars as the job allows for, unless
   * the charter is a small lab's, which allows for none.
   */
  public static FaultTolerance of(Charter.Body charter, int collusion) {
    int lying = charter.getLyingKeepers();
    return new FaultTolerance(
        lying == 0 ? 0 : Math.max(lying, collusion), charter.getCrashedKeepers());
  }

  /** The best that a charter can set for a grid with this many owners. */
  public static FaultTolerance forOwners(int owners) {
    return owners >= 8
        ? new FaultTolerance(1, 2)
        : new FaultTolerance(0, Math.min(2, (owners - 1) / 2));
  }

  /** The shape that a job gets instead if always-on members can fill it. */
  public FaultTolerance widened() {
    return lying == 1 ? new FaultTolerance(2, crashed) : this;
  }

  public boolean allowsSpare() {
    return lying == 0 && crashed > 0;
  }

  public FaultTolerance withoutSpare() {
    return new FaultTolerance(lying, crashed);
  }

  public int size() {
    return 3 * lying + 2 * crashed + 1 + (spare == Spare.NONE ? 0 : 1);
  }

  /** With the spare seat, if a hand-over may yet add it. */
  public int fullSize() {
    return withoutSpare().size() + (allowsSpare() ? 1 : 0);
  }

  /**
   * The other seats may be vacant. One that is lets a bare quorum outlive restarts. Three seats
   * have none to give: the two that were left could outlive no loss.
   */
  public int leastVoters() {
    return withoutSpare().size() - Math.max(lying, crashed > 1 ? 1 : 0);
  }

  /** Any two quorums share an honest keeper. */
  public int quorum() {
    return 2 * lying + crashed + 1 + (spare == Spare.SEATED ? 1 : 0);
  }

  /** A quorum remains of this many, after the crashes. */
  public int receipts() {
    return quorum() + crashed;
  }
}
