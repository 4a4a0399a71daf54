package quarry.sim.keepers;

import java.util.List;
import java.util.function.Supplier;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.work.OutcomeGate;
import quarry.model.Hash;
import quarry.wire.Fact;
import quarry.wire.Progress;

/** On the {@link Bench} no votes differ, and a test says which outcomes are void. */
record BenchEvidence(Bench bench) implements OutcomeGate.Evidence, OutcomeGate.Doubts {
  @Override
  public boolean voids(Job job, Fact outcome) {
    return bench.discredited.contains(outcome.getOutcome());
  }

  @Override
  public OutcomeGate.Doubts watch(
      Job job, Supplier<List<PeerId>> keepers, boolean resumed, Runnable changed) {
    return this;
  }

  @Override
  public void forget(Hash jobId) {}

  @Override
  public void begin(Fact outcome, Progress report) {}

  @Override
  public long review() {
    return 0;
  }

  @Override
  public boolean isOverdue() {
    return false;
  }

  @Override
  public void end() {}

  @Override
  public void close() {}
}
