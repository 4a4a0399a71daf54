package quarry.core.checks;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quarry.core.facts.Facts;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.WorkMessages;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.wire.LieProof;
import quarry.wire.SpecimenMessage;

/**
 * This peer's finished runs that another has overtaken before any checker compared them. The job's
 * keepers are told of a few at a time, and hold its end until those are compared.
 */
final class OvertakenRuns {
  private final Env env;
  private final Members members;

  /** With the IDs of their jobs. */
  private final Map<PendingClaim, Hash> told = new HashMap<>(0);

  OvertakenRuns(Env env, Members members) {
    this.env = env;
    this.members = members;
  }

  void add(Job job, PendingClaim run) {
    // A dissent has told the keepers already.
    if (!run.isOpen()
        || run.isContested()
        || Collections.frequency(told.values(), job.id()) >= DissentingVotes.MAX_PER_MEMBER) {
      run.seeThrough(env.clock(), (_, _) -> {});
      return;
    }
    List<PeerId> keepers =
        NondeterminismReports.likelyKeepers(members, job).stream().map(Member::peer).toList();
    SpecimenMessage.Builder notice = noticeOf(job, run);
    keepers.forEach(keeper -> WorkMessages.send(env, keeper, notice));
    told.put(run, job.id());
    run.whenWithdrawn(() -> told.remove(run));
    run.seeThrough(
        env.clock(),
        (_, _) -> {
          told.remove(run);
          if (!run.isContested()) {
            notice.setDropped(job.id().bytes());
            keepers.forEach(keeper -> WorkMessages.send(env, keeper, notice));
          }
        });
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
