package quarry.core.checks;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import quarry.core.cache.Lru;
import quarry.core.facts.Facts;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.mail.KeeperMail;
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

  private static final int MAX_LARGE = 4;

  /** A notice with its item, and the keepers that have lately been sent that. */
  private record Large(Job job, SpecimenMessage whole, Set<PeerId> served) {}

  private final Env env;
  private final KeeperMail mail;
  private final Outbox outbox;

  /** With the IDs of their jobs. */
  private final Map<PendingClaim, Hash> told = new HashMap<>(0);

  /** The jobs of the latest that were compared after all, by the bases of their notices. */
  private final Lru<Hash, Hash> dropped = new Lru<>(REMEMBERED);

  /** The latest whose items are too large for a notice, until they are compared. By basis. */
  private final Lru<Hash, Large> large = new Lru<>(MAX_LARGE);

  UncomparedRuns(Env env, KeeperMail mail, Outbox outbox) {
    this.env = env;
    this.mail = mail;
    this.outbox = outbox;
  }

  void tellKeepers(Job job, PendingClaim run, boolean isOvertaken) {
    // A dissent has told them already.
    if (!run.isOpen()
        || run.isContested()
        || told.containsKey(run)
        || Collections.frequency(told.values(), job.id()) >= DissentingVotes.MAX_PER_MEMBER) {
      return;
    }
    SpecimenMessage.Builder word = noticeOf(job, run);
    Hash basis = Hash.from(word.getBasis());
    Outbox.Notice notice =
        isOvertaken ? outbox.tellForNowUrgently(job, word) : outbox.tellForNow(job, word);
    if (!word.getDispute().hasItem()) {
      SpecimenMessage.Builder whole = word.build().toBuilder();
      whole.getDisputeBuilder().setItem(run.item);
      large.put(basis, new Large(job, whole.build(), new HashSet<>()));
      env.clock().after(Timings.SPECIMEN_MS, () -> large.remove(basis));
    }
    told.put(run, job.id());
    run.whenWithdrawn(() -> told.remove(run));
    run.whenSettled(() -> {
      told.remove(run);
      large.remove(basis);
      if (!run.isContested()) {
        dropped.put(basis, job.id());
        notice.retract(dropOf(basis, job.id()));
      }
    });
  }

  /** Gives a large item to a keeper whose turn it is to run it. */
  void serve(PeerId keeper, Hash basis) {
    Large known = large.get(basis);
    if (known != null && mail.guesses(known.job()).contains(keeper) && known.served().add(keeper)) {
      env.clock().after(Timings.ABSENT_MS, () -> known.served().remove(keeper));
      WorkMessages.send(env, keeper, known.whole().toBuilder());
    }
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
