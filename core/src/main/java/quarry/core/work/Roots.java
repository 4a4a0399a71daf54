package quarry.core.work;

import java.util.List;
import java.util.function.Consumer;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.wire.Fact;
import quarry.wire.Progress;

/** How a keeper gets a job's root task run. */
public interface Roots {
  /**
   * Sees to it that the root runs until it has a certified outcome. Every keeper calls this with
   * the same committee, and they share one loan. Calling again replaces the committee and the
   * callback.
   *
   * @param resumed whether the job may have run before, so that its homes are worth reading
   */
  void keep(Job job, List<PeerId> committee, boolean resumed, Consumer<Fact> certified);

  /** This keeper no longer needs the root. Work stops when none does. */
  void drop(Hash jobId);

  /** This keeper is about to drop the root of a job that goes on with that committee. */
  void bequeath(Hash jobId, List<PeerId> committee);

  Progress progress(Hash jobId);
}
