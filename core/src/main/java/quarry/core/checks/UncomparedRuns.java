package quarry.core.checks;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import quarry.core.cache.Lru;
import quarry.core.facts.Facts;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.WorkMessages;
import quarry.core.mail.Outbox;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.wire.LieProof;
import quarry.wire.SpecimenMessage;

/**
 * This peer's finished runs whose checks are late, or that another run has overtaken. One may be
 * the only sign of a bug, and a backup may end the job without it. So the keepers are told of a few
 * at a time, and hold the end until those are compared.
 */
final class UncomparedRuns {
  private static final int REMEMBERED = 64;

  private final Env env;
  private final Outbox outbox;

  /** With the IDs of their jobs. */
  private final Map<PendingClaim, Hash> told = new HashMap<>(0);

  /** The jobs of the latest that were compared after all, by the bases of their notices. */
  private final Lru<Hash, Hash> dropped = new Lru<>(REMEMBERED);

  UncomparedRuns(Env env, Outbox outbox) {
    this.env = env;
    this.outbox = outbox;
  }

  void tellKeepers(Job job, PendingClaim run) {
    // A dissent has told them already.
    if (!run.isOpen()
        || run.isContested()
        || told.containsKey(run)
        || Collections.frequency(told.values(), job.id()) >= DissentingVotes.MAX_PER_MEMBER) {
      return;
    }
    SpecimenMessage.Builder word = noticeOf(job, run);
    Hash basis = Hash.from(word.getBasis());
    Outbox.Notice notice = outbox.tellForNow(job, word);
    told.put(run, job.id());
    run.whenWithdrawn(() -> told.remove(run));
    run.whenSettled(() -> {
      told.remove(run);
      if (!run.isContested()) {
        dropped.put(basis, job.id());
        notice.retract(dropOf(basis, job.id()));
      }
    });
  }

  /** Tells a keeper that has missed it if the run was compared, and says whether it was. */
  boolean dropAgain(PeerId keeper, Hash basis) {
    Hash jobId = dropped.get(basis);
    if (jobId != null) {
      WorkMessages.send(env, keeper, dropOf(basis, jobId));
    }
    return jobId != null;
  }

  private static SpecimenMessage.Builder dropOf(Hash basis, Hash jobId) {
    return SpecimenMessage.newBuilder().setBasis(basis.bytes()).setDropped(jobId.bytes());
  }

  boolean has(PendingClaim run) {
    return told.containsKey(run);
  }

  /** As of a dispute in which nobody has contradicted this peer's vote yet. */
  private SpecimenMessage.Builder noticeOf(Job job, PendingClaim run) {
    PendingClaim.Ballot own = run.ballotOf(env.self());
    LieProof vote =
        LieProof.newBuilder()
            .setBasis(Facts.basis(job, run.item))
            .setTaskId(run.taskId.bytes())
            .setAnswer(Hasher.of("no answer 1").hash().bytes())
            .setLieMask(own.mask().bytes())
            .setLie(own.vote())
            .build();
    return DissentingVotes.noticeOf(job, vote, run.item);
  }
}
