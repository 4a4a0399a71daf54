package quarry.core.work;

import quarry.model.Hash;

/** How a peer that may have missed a job's end finds out. */
public interface Ends {
  /** Asks the job's keepers, and runs the action later if they show that it has ended. */
  void ifEnded(Hash jobId, Runnable action);
}
