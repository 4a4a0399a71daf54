package quarry.core.cores;

import java.util.Collection;

/** Shares out the part of the peer's own heap that open graphs may fill. */
final class GraphRoom {
  private static final long TOTAL_BYTES = 400 << 20;

  /** A researcher has this much whatever the others hold, which is plenty for a usual job. */
  private static final long ASSURED_BYTES = 4 << 20;

  private GraphRoom() {}

  /** A researcher may take two thirds of what the others leave. */
  static boolean fits(Collection<Account> accounts, Account asker, long bytes) {
    long own = bytes;
    long others = 0;
    for (Account account : accounts) {
      if (account.job.owner().equals(asker.job.owner())) {
        own += account.graphBytes.getAsLong();
      } else {
        others += account.graphBytes.getAsLong();
      }
    }
    return own <= Math.max(ASSURED_BYTES, (TOTAL_BYTES - others) * 2 / 3);
  }
}
