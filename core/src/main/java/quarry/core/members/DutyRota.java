package quarry.core.members;

import java.util.function.LongSupplier;
import quarry.core.kernel.Env;
import quarry.core.members.Member.Duty;

/**
 * Keeps one peer in twenty of a large grid on duty, as homes, boards and registrars. Casual peers
 * make up a shortfall as deputies. A peer that runs short of traffic is excused only while enough
 * others are on duty, so its load never falls on the few that are left. Each peer decides by lot,
 * since all see the same list. See journal/roles-by-capacity.md.
 */
final class DutyRota {
  private static final int PEERS_PER_DUTY = 20;

  /** Nobody is excused below this share of the peers that should be on duty. */
  private static final double LEAST_SHARE = 0.9;

  /** With less traffic left today, a peer needs it for its own steps and the jobs that it keeps. */
  private static final long SPENT_BELOW_BYTES = 2000L << 20;

  private static final long FIT_FROM_BYTES = 3000L << 20;

  /** A machine that has slept lately will soon sleep again. */
  private static final long AWAKE_MS = 1_800_000;

  /** A gap is closed over about so many beats, which is longer than the news of it takes. */
  private static final int BEATS_TO_CLOSE = 8;

  /** By then nobody is registered with a peer that has been excused. */
  private static final long RELIEVED_MS = 60_000;

  /** Half of what would do, so that a cut campus does not recall them when they are busiest. */
  private static final int STEADY_PER_ALWAYS_ON = 16;

  private static final double KEPT_PER_BEAT = 0.999;

  private final Env env;
  private final MemberList list;
  private final UnlistedEstimate unlistedEstimate;
  private LongSupplier spareBytes = () -> Long.MAX_VALUE;
  private long fitFromMs = Long.MIN_VALUE;
  private long servedMs;

  /** The estimate dips when registrars leave, which must not excuse more of them. */
  private double latelyLargestSize;

  DutyRota(Env env, MemberList list, UnlistedEstimate unlistedEstimate) {
    this.env = env;
    this.list = list;
    this.unlistedEstimate = unlistedEstimate;
  }

  void readSpareBytesFrom(LongSupplier bytes) {
    spareBytes = bytes;
  }

  void woke() {
    fitFromMs = env.clock().nowMs() + AWAKE_MS;
  }

  boolean isRelieved(Member.Presence self) {
    return self.duty() == Duty.EXCUSED && env.clock().nowMs() - servedMs > RELIEVED_MS;
  }

  /** Once a beat. */
  Duty next(Member member) {
    Member.Presence self = member.presence();
    boolean keepsManyJobs = member.isAlwaysOn() && areFewAlwaysOn();
    boolean isSpent = spareBytes.getAsLong() < SPENT_BELOW_BYTES || keepsManyJobs;
    int size = list.roster().live + unlistedEstimate.unlisted();
    latelyLargestSize = Math.max(size, KEPT_PER_BEAT * latelyLargestSize);
    int wanted = size / PEERS_PER_DUTY;
    int serving = list.roster().owners(Group.ON_DUTY);
    boolean serves = self.isOnDuty() || serving == 0;
    // With nobody on duty, the roles are spread over the whole list.
    serving = serving == 0 ? Registrars.count(list.roster()) : serving;
    if (self.duty() == Duty.EXCUSED) {
      return isSpent
              && unlistedEstimate.unlisted() > 0
              && !drawsLot(wanted / 2.0 - serving, list.roster().live)
          ? Duty.EXCUSED
          : Duty.USUAL;
    }
    servedMs = env.clock().nowMs();
    if (unlistedEstimate.unlisted() == 0 || self.address().isEmpty()) {
      return Duty.USUAL;
    } else if (isSpent) {
      double least = LEAST_SHARE * latelyLargestSize / PEERS_PER_DUTY;
      int among = serves ? serving : Registrars.count(list.roster());
      int rivals = keepsManyJobs ? list.roster().owners(Group.ALWAYS_ON) : among;
      return drawsLot(among - least, rivals) ? Duty.EXCUSED : self.duty();
    }
    boolean isFit = spareBytes.getAsLong() >= FIT_FROM_BYTES && env.clock().nowMs() >= fitFromMs;
    return !self.isOnDuty() && isFit && drawsLot(wanted - serving, size)
        ? Duty.DEPUTY
        : self.duty();
  }

  /** Then each keeps so many jobs that its thread has no time for more. */
  private boolean areFewAlwaysOn() {
    Roster roster = list.roster();
    return roster.owners(Group.STEADY) > STEADY_PER_ALWAYS_ON * roster.owners(Group.ALWAYS_ON);
  }

  private boolean drawsLot(double places, int among) {
    return places > 0 && env.random().nextDouble() * BEATS_TO_CLOSE * among < places;
  }
}
