package quarry.core.work;

import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Timings;

/**
 * The loans of one job that a busy peer takes on {@link Appeals}. Nothing shows that a loan is
 * needed, but each needless one has come through its liar. So a peer whose work has all come
 * through one member makes room for a task that has not.
 */
final class Guests {
  /** More than a job is deep. The earliest go first, since a liar may have made those up. */
  private static final int MAX_LENDERS = 64;

  /** A guest may be the needless one, so guests leave one part in so many of the time. */
  private static final int PARTS = 4;

  private final JobShare share;
  private final Clock clock;

  /** Those in their first step, which goes before other work. After it they take turns. */
  private final Set<Holding> guests = new LinkedHashSet<>();

  private @Nullable PeerId invited;
  private long invitedUntilMs = Long.MIN_VALUE;
  private long paidOffMs = Long.MIN_VALUE;

  Guests(JobShare share, Clock clock) {
    this.share = share;
    this.clock = clock;
  }

  /** The members through whom a task has come. Only the last is known at first hand. */
  static List<Integer> lenders(List<Integer> earlier, Identity lender) {
    return Stream.concat(
            earlier.stream().skip(Math.max(0, earlier.size() + 1 - MAX_LENDERS)),
            Stream.of((int) lender.owner().key().a()))
        .toList();
  }

  /** Says whether it would take a task from that peer now, and if so expects one. */
  boolean grant(Identity appellant, List<Integer> earlier) {
    int slots = share.site.services().scheduler().slots().count();
    settleUp(Math.max(1, slots));
    long nowMs = clock.nowMs();
    // A guest takes a core only from its own job, which may rightly have none here.
    if (guests.size()
            >= Collections.frequency(
                share.site.services().scheduler().slots().running(), share.site.account())
        || nowMs < Math.max(paidOffMs, invitedUntilMs)
        || lenders(earlier, appellant).containsAll(commonLenders())) {
      return false;
    }
    invited = appellant.peer();
    invitedUntilMs = nowMs + Timings.TICK_MS;
    return true;
  }

  /** A true answer uses the grant up. */
  boolean claim(PeerId lender) {
    boolean isInvited = lender.equals(invited) && clock.nowMs() < invitedUntilMs;
    invitedUntilMs = isInvited ? Long.MIN_VALUE : invitedUntilMs;
    return isInvited;
  }

  void add(Holding guest) {
    guests.add(guest);
  }

  private void settleUp(int slots) {
    for (Holding guest : List.copyOf(guests)) {
      if (guest.isEnded() || guest.node().outcome() != null || guest.node().isOpen()) {
        guests.remove(guest);
        long ranMs = Math.min(guest.root.finished().getCpuMicros() / 1000, Timings.LONGEST_STEP_MS);
        paidOffMs = Math.max(paidOffMs, guest.root.sinceMs()) + ranMs * PARTS / (PARTS - 1) / slots;
      }
    }
  }

  /** Of all the loans that have a task to run here. None if there is no such loan. */
  private Set<Integer> commonLenders() {
    Set<Integer> common = null;
    for (Holding holding : share.holdings.values()) {
      if (!guests.contains(holding) && share.placement.isBusyUnder(holding.root)) {
        common = common == null ? new HashSet<>(holding.root.lenders()) : common;
        common.retainAll(holding.root.lenders());
      }
    }
    return common == null ? Set.of() : common;
  }
}
