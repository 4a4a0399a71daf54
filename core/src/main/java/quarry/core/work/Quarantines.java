package quarry.core.work;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import quarry.core.checks.NondeterminismTally;
import quarry.core.checks.SelfTest;
import quarry.core.facts.Provenance;
import quarry.core.facts.SignedNotes;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.mail.Inbox;
import quarry.core.mail.Outbox;
import quarry.model.Hash;
import quarry.wire.Fact;
import quarry.wire.SpecimenMessage;

/**
 * What the {@link OutcomeGate} goes by: convictions, recalls, and each job's {@link Quarantine}.
 */
final class Quarantines implements OutcomeGate.Evidence {
  final Inbox inbox;
  private final Desk desk;
  private final Env env;
  private final SelfTest selfTest;
  private final Provenance provenance;
  private final DisputeStore disputes;
  private final Map<Hash, Quarantine> byJob = new HashMap<>();

  Quarantines(
      Env env,
      SelfTest selfTest,
      Provenance provenance,
      DisputeStore disputes,
      Predicate<Hash> hasEnded,
      Outbox outbox) {
    this.env = env;
    this.selfTest = selfTest;
    this.provenance = provenance;
    this.disputes = disputes;
    desk = new Desk(hasEnded, outbox);
    inbox = new Inbox(env, desk);
  }

  Optional<Quarantine> of(ByteString jobId) {
    return Optional.ofNullable(byJob.get(Hash.from(jobId)));
  }

  @Override
  public boolean voids(Job job, Fact outcome) {
    // A job that does not repeat convicts the very members who sign that it does not.
    return (!NondeterminismTally.isVerdict(job, outcome) && provenance.needsRepair(job, outcome))
        || provenance.needsRevokedVote(job, outcome)
        || !SignedNotes.areTrueOf(job, outcome);
  }

  @Override
  public OutcomeGate.Doubts watch(
      Job job, Supplier<List<PeerId>> keepers, boolean resumed, Runnable changed) {
    Quarantine quarantine =
        new Quarantine(
            env,
            job,
            selfTest,
            provenance,
            disputes,
            desk,
            keepers,
            changed,
            () -> byJob.remove(job.id()));
    byJob.put(job.id(), quarantine);
    if (resumed) {
      quarantine.fallBehind();
    }
    return quarantine;
  }

  @Override
  public void forget(Hash jobId) {
    disputes.set(jobId, List.of());
  }

  /** Also of a job that has ended, whose parts may still be read. */
  SpecimenMessage.Builder disputesFor(PeerId asker, ByteString jobId) {
    var answer = SpecimenMessage.newBuilder();
    answer
        .getDisputesBuilder()
        .setJobId(jobId)
        .setAnyOpen(disputes.hasOpen(Hash.from(jobId)))
        .addAllNotices(
            of(jobId).filter(it -> it.isKeeper(asker)).map(Quarantine::notices).orElse(List.of()));
    return answer;
  }

  /** Between the inbox and each job's quarantine. */
  private final class Desk implements Inbox.Reader, Quarantine.Post {
    private final Predicate<Hash> hasEnded;
    private final Outbox outbox;

    Desk(Predicate<Hash> hasEnded, Outbox outbox) {
      this.hasEnded = hasEnded;
      this.outbox = outbox;
    }

    @Override
    public boolean keeps(Hash jobId) {
      return byJob.containsKey(jobId);
    }

    @Override
    public boolean hasEnded(Hash jobId) {
      return hasEnded.test(jobId);
    }

    @Override
    public boolean isJudging(Hash jobId) {
      return of(jobId.bytes()).filter(Quarantine::needsAllWord).isPresent();
    }

    @Override
    public boolean wants(Hash jobId, Identity writer, SpecimenMessage word) {
      return of(jobId.bytes()).filter(it -> it.wants(writer, word)).isPresent();
    }

    @Override
    public void read(Hash jobId, Identity writer, SpecimenMessage word) {
      of(jobId.bytes()).ifPresent(it -> it.hear(writer, word));
    }

    @Override
    public void openAll(Hash jobId) {
      inbox.openAll(jobId);
    }

    @Override
    public long graceMs(Job job, long cpuMicros) {
      return outbox.graceMs(job, cpuMicros);
    }
  }
}
