package quarry.core.work;

import java.util.function.Consumer;
import quarry.model.Hash;
import quarry.wire.Motion;

/** How a peer that may have missed a job's end finds out. */
public interface JobEndDiscovery {
  /** Asks the job's keepers, and gives the action its end later, if they show that it has ended. */
  void ifEnded(Hash jobId, Consumer<Motion> action);
}
