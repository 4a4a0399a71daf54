package quarry.core.placement;

import quarry.wire.Progress;

/** What one task has waited for, for its job's profile. */
final class WaitTimes {
  private final Progress.Waits.Builder waits = Progress.Waits.newBuilder();

  // The time with holders that gave no result, unless a ledger of theirs accounts for it.
  private long lostMs;
  private long idleMs;

  /** A holder reports the time that it has had the task. */
  void add(Place.State state, long ms) {
    switch (state) {
      case READY -> waits.setCoreMs(waits.getCoreMs() + ms);
      case FETCHING -> waits.setDataMs(waits.getDataMs() + ms);
      case READING, ASIDE -> waits.setRecoveryMs(waits.getRecoveryMs() + ms);
      case NOWHERE, RUNNING, LENT -> {}
    }
  }

  /** A loan has ended with no result. With no fault, its holder had no core for it. */
  void vacated(long lentMs, long silentMs, boolean isFault) {
    long heardMs = Math.max(0, lentMs - silentMs);
    waits.setRecoveryMs(waits.getRecoveryMs() + lentMs - heardMs);
    lostMs += isFault ? heardMs : 0;
    idleMs += isFault ? 0 : heardMs;
  }

  void heardLedger() {
    lostMs = 0;
    idleMs = 0;
  }

  /** What it has waited for so far, once. */
  Progress.Waits.Builder take() {
    Progress.Waits.Builder taken =
        waits
            .clone()
            .setCoreMs(waits.getCoreMs() + idleMs)
            .setRecoveryMs(waits.getRecoveryMs() + lostMs);
    waits.clear();
    heardLedger();
    return taken;
  }
}
