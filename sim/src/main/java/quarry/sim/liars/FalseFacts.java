package quarry.sim.liars;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import quarry.core.cache.Lru;
import quarry.core.facts.Facts;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.wire.Basis;
import quarry.wire.CheckItem;
import quarry.wire.CheckMessage;
import quarry.wire.Fact;
import quarry.wire.LieProof;
import quarry.wire.MembersMessage;
import quarry.wire.Message;
import quarry.wire.Vote;
import quarry.wire.WorkMessage;

/** A liar's results, requests for checks, verdicts and proofs. */
final class FalseFacts {
  private static final int KEPT_CERTIFICATES = 16;
  private static final int PADDING_BYTES = 100_000;
  private static final long ENDLESS_CHECKS_EVERY_MS = 2_000;

  private final Liar liar;
  private final List<Fact> earlier = new ArrayList<>();

  /** What it has asked about, by basis. */
  private final Lru<Hash, Basis> asked = new Lru<>(256);

  private long floodedMs = Long.MIN_VALUE;

  FalseFacts(Liar liar) {
    this.liar = liar;
  }

  Message change(PeerId to, Message truth) {
    WorkMessage work = truth.getWork();
    if (work.getLoan().getResult().hasCertified()) {
      Message.Builder told = truth.toBuilder();
      var result = told.getWorkBuilder().getLoanBuilder().getResultBuilder();
      result.setCertified(result(result.getCertified()));
      return told.build();
    } else if (work.hasCheck()) {
      CheckMessage check = work.getCheck();
      // A hint is the only word of this liar's that anyone ever gets.
      boolean mute =
          (liar.tells(Lie.FALSE_HINTS) || liar.tells(Lie.NO_CERTIFICATES))
              && (check.hasRequest() || check.hasShow());
      // Half of a flood is withdrawn before it ends, and half runs on.
      mute |= liar.tells(Lie.ENDLESS_CHECKS) && check.hasWithdraw() && check.getInquiry() % 2 == 0;
      return mute ? Liar.silence() : message(check(to, check));
    }
    return truth;
  }

  private Fact result(Fact truth) {
    if (liar.tells(Lie.INVENTED_RESULTS)) {
      return liar.plot.invent(truth);
    } else if (!liar.tells(Lie.FORGED_CERTIFICATES)) {
      return truth;
    }
    earlier.add(truth);
    Fact old = earlier.get(liar.env.random().nextInt(earlier.size()));
    if (earlier.size() > KEPT_CERTIFICATES) {
      earlier.remove(1);
    }
    Fact lie = liar.plot.invent(truth);
    return switch (liar.env.random().nextInt(6)) {
      case 0 -> truth.toBuilder().setOutcome(lie.getOutcome()).build();
      case 1 -> lie.toBuilder().addAllVotes(truth.getVotesList()).build();
      case 2 -> lie.toBuilder().addAllVotes(Collections.nCopies(8, lie.getVotes(0))).build();
      case 3 -> old.toBuilder().setTaskId(truth.getTaskId()).build();
      case 4 -> truth.toBuilder().setUnknownFields(padding()).build();
      default -> old;
    };
  }

  private CheckMessage check(PeerId to, CheckMessage truth) {
    CheckMessage.Builder told = truth.toBuilder();
    if (truth.hasWaitMs() && (liar.tells(Lie.SPOILT_CHECKS) || liar.tells(Lie.FALSE_PROGRESS))) {
      told.setWaitMs(0);
    } else if (truth.hasRequest() && liar.tells(Lie.ENDLESS_CHECKS)) {
      flood(truth.getRequest());
    } else if (truth.hasRequest() && liar.tells(Lie.INVENTED_RESULTS)) {
      Job job = jobOf(truth.getRequest());
      told.getRequestBuilder().getEntriesBuilderList().forEach(e -> inventChildren(job, e));
    } else if (truth.hasVerdict() && liar.tells(Lie.FORGED_CERTIFICATES)) {
      told.getVerdictBuilder()
          .getEntriesBuilderList()
          .forEach(entry -> entry.getVoteBuilder().setUnknownFields(padding()));
    }
    if (truth.hasRequest() && liar.tells(Lie.FALSE_ACCUSATIONS)) {
      Job job = jobOf(truth.getRequest());
      truth.getRequest().getEntriesList().forEach(entry -> accuse(to, job, entry.getItem()));
    }
    return told.build();
  }

  /** A checker that took these children as given would vote for a false outcome. */
  private void inventChildren(Job job, CheckMessage.Request.Entry.Builder entry) {
    CheckItem.Builder item = entry.getItemBuilder();
    for (int i = 0; i < item.getFactsCount(); i++) {
      if (item.getFacts(i).hasOutcome()) {
        item.setFacts(i, liar.plot.invent(item.getFacts(i)));
      }
    }
    sign(liar, job, entry);
  }

  /** Each honest vote in the item's certificates is set against a panel of the accomplices. */
  private void accuse(PeerId to, Job job, CheckItem item) {
    Basis own = Facts.basis(job, item);
    asked.put(Facts.hash(own), own);
    for (Fact truth : item.getFactsList()) {
      Vote honest = truth.hasOutcome() ? truth.getVotesList().getLast() : null;
      Basis basis = honest == null ? null : asked.get(Hash.from(honest.getBasis()));
      if (honest != null && basis != null) {
        PeerId accused = PeerId.from(honest.getSignature().getSigner().getMachineKey());
        Fact lie = liar.plot.invent(truth);
        List<Vote> panel = liar.plot.votes(lie, Hash.from(honest.getBasis()));
        LieProof.Builder proof =
            LieProof.newBuilder()
                .setTaskId(truth.getTaskId())
                .setAnswer(Facts.answer(lie).bytes())
                .setLieMask(Facts.mask(Facts.answer(truth), accused).bytes())
                .setLie(honest)
                .setBasis(basis)
                .setFoundMs(liar.env.clock().wallMs());
        Collections.nCopies(4, panel).forEach(proof::addAllPanel);
        Message.Builder message = Message.newBuilder();
        message
            .getMembersBuilder()
            .getBulletinsBuilder()
            .setFresh(true)
            .addBulletins(
                MembersMessage.Bulletin.newBuilder()
                    .setTopic("lies")
                    .setNews(proof.build().toByteString()));
        liar.say(to, message.build());
      }
    }
  }

  private void flood(CheckMessage.Request truth) {
    long nowMs = liar.env.clock().nowMs();
    if (nowMs - ENDLESS_CHECKS_EVERY_MS < floodedMs) {
      return;
    }
    floodedMs = nowMs;
    Job job = jobOf(truth);
    var entry =
        wholeJob(liar, job, truth.getEntries(0), liar.env.random().nextBoolean() ? 0 : 1_000_000);
    var request = truth.toBuilder().clearEntries().addEntries(entry);
    for (PeerId peer : liar.acquaintances()) {
      var check = CheckMessage.newBuilder().setInquiry(nowMs).setRequest(request);
      if (!peer.equals(liar.env.self().peer())) {
        liar.say(peer, message(check.build()));
      }
    }
  }

  /** The whole job as one step, which runs for as long as any may. */
  static CheckMessage.Request.Entry wholeJob(
      Liar liar, Job job, CheckMessage.Request.Entry like, long claimedMicros) {
    var entry = like.toBuilder();
    entry.setItem(
        CheckItem.newBuilder()
            .setTask(job.body().getRoot())
            .addSteps(CheckItem.Step.newBuilder().setTask(job.rootId().a()))
            .setFuel(Long.MAX_VALUE - 1)
            .setCpuMicros(claimedMicros)
            .setDatedMs(like.getItem().getDatedMs()));
    sign(liar, job, entry);
    return entry.build();
  }

  private static void sign(Liar liar, Job job, CheckMessage.Request.Entry.Builder entry) {
    CheckItem item = entry.getItem();
    var claim =
        new Facts.Claim(
            job.taskId(item.getTask()),
            Facts.hash(Facts.basis(job, item)),
            Hash.from(entry.getMask()));
    entry.setVote(Facts.sign(List.of(claim), liar.env.signer()).getFirst());
  }

  private Job jobOf(CheckMessage.Request request) {
    return Job.verify(request.getSubmission(), liar.env.trust().signatures());
  }

  /** Bytes that no signature covers, to swell whatever an honest peer builds from them. */
  private static UnknownFieldSet padding() {
    var field =
        UnknownFieldSet.Field.newBuilder()
            .addLengthDelimited(ByteString.copyFrom(new byte[PADDING_BYTES]));
    return UnknownFieldSet.newBuilder().addField(99, field.build()).build();
  }

  static Message message(CheckMessage check) {
    return Message.newBuilder().setWork(WorkMessage.newBuilder().setCheck(check)).build();
  }
}
