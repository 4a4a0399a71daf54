package quarry.core.members;

import quarry.core.kernel.Env;

/**
 * Whether silence is more likely this peer's fault than the others'. A peer that reaches few of
 * those it believes alive accuses nobody at first, so a cut-off campus does not bury the grid.
 */
final class LocalHealth {
  private static final double DOUBTS_BELOW = 0.35;
  private static final double TRUSTS_ABOVE = 0.55;
  private static final double MOSTLY_CUT_OFF = 0.4;
  private static final double LOST_LINK_WEIGHT = 0.25;
  private static final double CONTACT_WEIGHT = 0.125;
  private static final long FORGETS_FAILURES_MS = 20_000;

  /** A wrong verdict costs every peer something, so a larger grid waits longer to be sure. */
  private static final long PATIENCE_PER_PEER_MS = 100;

  /** While a long message trickles in, this peer's own link is the likely cause. */
  private static final long FULL_LINK_PATIENCE_MS = 60_000;

  private final Env env;
  private final MemberList list;

  /** The share of recent attempts that reached their peer. */
  private double reach = 1;

  private long lastFailureMs;
  private long doubtsSinceMs;
  private boolean doubts;

  LocalHealth(Env env, MemberList list) {
    this.env = env;
    this.list = list;
  }

  /** Losing most links at once shows a cut sooner than the failures of each would. */
  void heard(int linksHeard, int links) {
    if (links > 1 && linksHeard <= MOSTLY_CUT_OFF * links) {
      note(false, 1 - (double) linksHeard / links);
    }
  }

  void lostLink() {
    note(false, LOST_LINK_WEIGHT);
  }

  void contacted(boolean answered) {
    note(answered, CONTACT_WEIGHT);
  }

  private void note(boolean reached, double weight) {
    long nowMs = env.clock().nowMs();
    if (nowMs - lastFailureMs > FORGETS_FAILURES_MS) {
      reach = 1;
    }
    lastFailureMs = reached ? lastFailureMs : nowMs;
    reach += weight * ((reached ? 1 : 0) - reach);
    if (!doubts && reach < DOUBTS_BELOW) {
      doubtsSinceMs = nowMs;
      env.monitor().count("members_self_doubts", 1);
    }
    doubts = reach < (doubts ? TRUSTS_ABOVE : DOUBTS_BELOW);
  }

  boolean doubts() {
    return doubts;
  }

  boolean mayAccuse() {
    long doubtedMs = env.clock().nowMs() - doubtsSinceMs;
    return !doubts
        || (doubtedMs >= PATIENCE_PER_PEER_MS * list.roster().live
            && (doubtedMs >= FULL_LINK_PATIENCE_MS || env.network().slowSenders().isEmpty()));
  }
}
