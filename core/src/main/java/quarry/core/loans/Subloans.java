package quarry.core.loans;

import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.model.Hash;

/** A sponsor's count of who has borrowed each task from one of its holders, to stop copies. */
final class Subloans {
  private static final int MAX_TASKS = 1 << 14;

  /** Backups come at ever longer gaps, so a task's holders grow with the logarithm of its age. */
  private static final int HOLDERS_PER_E_FOLD = 4;

  private static final class Holders {
    final long sinceMs;
    final Lru<PeerId, Boolean> present = new Lru<>(TaskLoans.MAX_LOANS);
    int ever;

    Holders(long sinceMs) {
      this.sinceMs = sinceMs;
    }
  }

  private final Lru<Long, Holders> byTask = new Lru<>(MAX_TASKS);

  /** A new holder takes the place of the one that has asked least lately. */
  boolean admit(Hash taskId, PeerId holder, long nowMs) {
    Holders holders = byTask.computeIfAbsent(taskId.a(), _ -> new Holders(nowMs));
    if (holders.present.get(holder) == null) {
      double ageS = (nowMs - holders.sinceMs) / 1000.0;
      if (holders.ever >= TaskLoans.MAX_LOANS + HOLDERS_PER_E_FOLD * Math.log1p(ageS)) {
        return false;
      }
      holders.ever++;
      holders.present.put(holder, true);
    }
    return true;
  }
}
