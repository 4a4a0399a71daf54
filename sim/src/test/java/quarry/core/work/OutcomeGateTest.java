package quarry.core.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.work.OutcomeGate.Verdict;
import quarry.model.Hash;
import quarry.wire.Fact;
import quarry.wire.Motion;
import quarry.wire.Progress;

/** A keeper that has a seat and runs no root, as one of a waiting stage does. */
class OutcomeGateTest {
  private final Script script = new Script();
  private final Job job = script.job;
  private final OutcomeGate gate = new OutcomeGate(script.env.clock(), new Told());
  private final List<Fact> voided = new ArrayList<>();
  private final Fact first = outcome("x", 1, 2);
  private boolean isDisputed;
  private boolean isStranded;
  private int changes;

  @BeforeEach
  void takeTheSeat() {
    gate.seat(job, List.of(), false, () -> isStranded);
  }

  @Test
  void aProposalWaitsForADisputeAndThroughAHandOver() {
    isDisputed = true;
    assertThat(judge(first)).isEqualTo(Verdict.WAIT);
    gate.seat(job, List.of(script.id(1)), true, () -> false);
    script.pass(5_000);
    assertThat(judge(first)).isEqualTo(Verdict.WAIT);
    assertThat(changes).isZero();

    isDisputed = false;
    script.pass(1_000);
    assertThat(changes).isPositive();
    assertThat(judge(first)).isEqualTo(Verdict.VOTE);
  }

  @Test
  void aValueThatHasPassedVouchesForNoOtherAndForNothingOnceItIsVoid() {
    assertThat(judge(first)).isEqualTo(Verdict.VOTE);
    isDisputed = true;
    assertThat(judge(outcome("x", 3, 4))).isEqualTo(Verdict.VOTE);

    voided.add(first);
    assertThat(judge(first)).isEqualTo(Verdict.VOID);
    assertThat(judge(outcome("x", 3, 4))).isEqualTo(Verdict.WAIT);
    isDisputed = false;
    script.pass(1_000);
    isDisputed = true;
    assertThat(judge(outcome("y", 3, 4))).isEqualTo(Verdict.WAIT);
  }

  @Test
  void aStrandedKeeperShowsAnOverdueOutcomeAndStillDoesNotVoteForIt() {
    isDisputed = true;
    assertThat(judge(first)).isEqualTo(Verdict.WAIT);
    isStranded = true;
    script.pass(1_000);
    assertThat(judge(first)).isEqualTo(Verdict.SHOW);

    isStranded = false;
    script.pass(5_000);
    assertThat(judge(first)).isEqualTo(Verdict.SHOW);
    assertThat(judge(outcome("y", 3, 4))).isEqualTo(Verdict.WAIT);
  }

  @Test
  void nothingPassesWithNoSeat() {
    gate.unseat(job.id());

    assertThat(judge(first)).isEqualTo(Verdict.WAIT);
  }

  private Fact outcome(String value, int... voters) {
    return script.fact(job.body().getRoot(), Script.value(value), voters);
  }

  private Verdict judge(Fact outcome) {
    Motion.Builder motion = Motion.newBuilder().setOutcome(outcome);
    motion.getAccountBuilder().setEndedMs(script.env.clock().wallMs());
    return gate.judge(job.id(), motion.build(), () -> changes++);
  }

  private final class Told implements OutcomeGate.Evidence, OutcomeGate.Doubts {
    @Override
    public boolean voids(Job job, Fact outcome) {
      return voided.contains(outcome);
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
      return isDisputed ? 500 : 0;
    }

    @Override
    public boolean isOverdue() {
      return true;
    }

    @Override
    public void end() {}

    @Override
    public void close() {}
  }
}
