package quarry.peer;

import java.util.List;
import java.util.function.Consumer;
import quarry.core.job.Job;
import quarry.core.kernel.ForwardingWorkers;
import quarry.core.kernel.Workers;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/**
 * Names only the runtimes that the peer is sure to keep. The grid takes a job by what its members
 * announce, and nobody could run it after they had all gone back from a release on trial.
 */
final class LastingRuntimes extends ForwardingWorkers {
  private final Workers behind;
  private final Hooks hooks;

  LastingRuntimes(Workers behind, Hooks hooks) {
    super(behind);
    this.behind = behind;
    this.hooks = hooks;
  }

  @Override
  public List<String> runtimes() {
    return behind.runtimes().stream().filter(it -> !hooks.isOnTrial(it)).toList();
  }

  @Override
  public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
    return behind.run(job, order, done);
  }
}
