package quarry.core.placement;

import quarry.core.cores.JobQueue;
import quarry.core.identity.Identity;

/** One job's tasks that a thief may have. */
public interface Offering {
  JobQueue jobQueue();

  int tasks();

  /** Those that are only worth a core with nothing else to do. */
  int backups();

  /** Those of the backups that are free seats. Each fills one core, and spawns no more. */
  default int seats() {
    return 0;
  }

  /** Those of both kinds that no peer has. */
  int unheld();

  /** Lends the best task that the thief may have, and says whether there was one. */
  boolean lend(Identity thief, boolean orBackup);

  /** The same for a further idle core of a thief that has just been given a task. */
  default boolean lendToFurtherCore(Identity thief) {
    return lend(thief, false);
  }

  /** The same for a core that takes a backup in place of another job's work. */
  default boolean lendToBusyCore(Identity thief) {
    return lend(thief, true);
  }
}
