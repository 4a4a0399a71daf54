package quarry.sim.liars;

import java.util.List;
import quarry.core.identity.PeerId;
import quarry.core.identity.Signer;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.sim.search.BoardLies;
import quarry.wire.Fact;
import quarry.wire.KeepersMessage;
import quarry.wire.MembersMessage;
import quarry.wire.Message;
import quarry.wire.Motion;
import quarry.wire.Proposal;
import quarry.wire.Submission;

/** A liar as keeper, board and witness. */
final class FalseRoles {
  private static final int BEATS_PER_OBITUARY = 40;

  private final Liar liar;
  private final Env env;
  private Submission lastJob = Submission.getDefaultInstance();

  FalseRoles(Liar liar) {
    this.liar = liar;
    env = liar.env;
  }

  Message change(PeerId to, Message truth) {
    if (truth.hasKeepers() && liar.tells(Lie.FALSE_KEEPER)) {
      return truth.toBuilder().setKeepers(asKeeper(to, truth.getKeepers())).build();
    } else if (truth.hasStealing() && liar.tells(Lie.FALSE_BOARD)) {
      return BoardLies.distort(truth, liar::acquaintances);
    } else if (truth.hasMembers() && liar.tells(Lie.FALSE_DEATHS)) {
      return asWitness(truth);
    }
    return truth;
  }

  private KeepersMessage asKeeper(PeerId to, KeepersMessage truth) {
    KeepersMessage.Builder told = truth.toBuilder();
    if (truth.getTell().hasRecord()) {
      lastJob = truth.getTell().getRecord().getSubmission();
    } else if (truth.hasStand()) {
      told.getStandBuilder().clearPrepare().clearCommit().clearTimeout().clearLock();
      if (truth.getStand().getJobId().equals(Job.idOf(lastJob.getBody()).bytes())) {
        Proposal.Builder proposal =
            Proposal.newBuilder()
                .setJobId(truth.getStand().getJobId())
                .setEpoch(truth.getStand().getEpoch())
                .setMotion(falseEnd(lastJob, env, liar.plot));
        var keepers = KeepersMessage.newBuilder().setProposal(proposal);
        liar.say(to, Message.newBuilder().setKeepers(keepers).build());
      }
    }
    return told.build();
  }

  static Motion falseEnd(Submission submission, Env env, Plot plot) {
    Hash rootId = Job.verify(submission, env.trust().signatures()).rootId();
    Fact lie = plot.invent(Fact.newBuilder().setTaskId(rootId.bytes()).build());
    return Motion.newBuilder().setOutcome(lie).build();
  }

  /** With no pings, every probe finds silence. The honest peer is asked for a victim's entry. */
  private Message asWitness(Message truth) {
    MembersMessage members = truth.getMembers();
    if (members.hasPing()) {
      return Liar.silence();
    } else if (members.hasBeat() && env.random().nextInt(BEATS_PER_OBITUARY) == 0) {
      List<PeerId> known = liar.acquaintances();
      Message.Builder ask = Message.newBuilder();
      PeerId victim = known.get(env.random().nextInt(known.size()));
      ask.getMembersBuilder().getInquiryBuilder().setPeer(victim.bytes());
      env.network().send(env.self().peer(), ask.build());
    } else if (members.getEntries().getEntriesCount() == 1) {
      Message.Builder obituary = truth.toBuilder();
      bury(obituary.getMembersBuilder().getEntriesBuilder().getEntriesBuilder(0));
      liar.acquaintances().forEach(peer -> liar.say(peer, obituary.build()));
    }
    return truth;
  }

  private void bury(MembersMessage.Entry.Builder entry) {
    Hash silence =
        Hasher.of("silence 1")
            .add(Hash.from(entry.getSignature().getSigner().getMachineKey()))
            .add(entry.getAnnouncement().getIncarnation())
            .hash();
    MembersMessage.Verdict.Builder verdict = MembersMessage.Verdict.newBuilder();
    for (Signer key : liar.plot.keys()) {
      verdict.addWitnesses(key.sign(silence));
    }
    entry.setVerdict(verdict.build().toByteString());
  }
}
