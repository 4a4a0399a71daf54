package quarry.core.checks;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import quarry.core.cache.Lru;
import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.wire.CheckItem;
import quarry.wire.LieProof;
import quarry.wire.SpecimenMessage;

/**
 * The items on which this peer's vote has differed from another's. One may be the only sign of a
 * bug that has won elsewhere in its job, so the job's keepers are told. If no proof has reached
 * them by the end, because a panel is slow or its caller is gone, they ask for it to be pursued.
 */
public final class DissentingVotes {
  /** Of an item that goes to the keepers too. */
  public static final int MAX_ITEM_BYTES = 32 << 10;

  private static final int REMEMBERED = 4;

  /** How far this peer has got with a panel. */
  private sealed interface Stage {}

  /** {@code callPanel} is given what to run when the panel has ended. */
  private record Dormant(Consumer<Runnable> callPanel) implements Stage {}

  private record Sitting() implements Stage {}

  private record Fruitless() implements Stage {}

  private record Dissent(Job job, LieProof votes, Stage stage) {}

  private final Env env;
  private final Members members;
  private final Lru<Hash, Dissent> byBasis = new Lru<>(REMEMBERED);
  private final Predicate<Hash> isAsked;
  private Predicate<Job> hasOutbreak = _ -> false;

  /** {@code isAsked} says whether this peer is collecting votes on a basis. */
  DissentingVotes(Env env, Members members, Predicate<Hash> isAsked) {
    this.env = env;
    this.members = members;
    this.isAsked = isAsked;
  }

  /** An outbreak brings thousands of disputes, and none of them can show any more. */
  void silenceBy(Predicate<Job> hasOutbreak) {
    this.hasOutbreak = hasOutbreak;
  }

  /** {@code votes} has this peer's as its panel of one, and the other's as the lie. */
  void add(Job job, LieProof votes, CheckItem item, Consumer<Runnable> callPanel) {
    Hash basis = Facts.hash(votes.getBasis());
    Dissent dissent = new Dissent(job, votes, new Dormant(callPanel));
    if (!hasOutbreak.test(job) && isOpen(dissent) && byBasis.putIfAbsent(basis, dissent) == null) {
      SpecimenMessage.Builder notice = noticeOf(basis, dissent);
      if (item.getSerializedSize() <= MAX_ITEM_BYTES) {
        notice.getDisputeBuilder().setItem(item);
      }
      for (Member keeper : NondeterminismReports.likelyKeepers(members, job)) {
        WorkMessages.send(env, keeper.peer(), notice);
      }
      env.clock().after(Timings.SPECIMEN_MS, () -> byBasis.remove(basis));
    }
  }

  /** Someone has been shunned, which may have made an item needless to keep. */
  void dropSettled() {
    byBasis.replaceAll(
        (_, it) -> isOpen(it) ? it : new Dissent(it.job(), it.votes(), new Sitting()));
  }

  /**
   * The other party may not ask, or a liar could have every peer call a panel on a long item. A
   * peer that has forgotten the item says nothing, so that the keeper judges it itself.
   */
  void pursue(Identity asker, SpecimenMessage request) {
    Hash basis = Hash.from(request.getBasis());
    Dissent dissent = byBasis.get(basis);
    if (dissent == null) {
      return;
    } else if (dissent.stage() instanceof Fruitless) {
      if (!isAsked.test(basis)) {
        var answer = request.toBuilder().setDropped(Hash.from(request.getPursue()).bytes());
        WorkMessages.send(env, asker.peer(), answer);
      }
    } else if (isOpen(dissent)) {
      if (dissent.stage() instanceof Dormant(Consumer<Runnable> callPanel)
          && !isAsked.test(basis)) {
        if (otherOf(dissent).person().equals(asker.person())) {
          return;
        }
        byBasis.put(basis, new Dissent(dissent.job(), dissent.votes(), new Sitting()));
        callPanel.accept(() ->
            byBasis.computeIfPresent(
                basis,
                (_, it) -> isOpen(it) ? new Dissent(it.job(), it.votes(), new Fruitless()) : it));
      }
      WorkMessages.send(env, asker.peer(), noticeOf(basis, dissent));
    }
  }

  private boolean isOpen(Dissent dissent) {
    return List.of(env.self(), otherOf(dissent)).stream()
        .allMatch(it -> dissent.job().reliesOn(it, env.trust()));
  }

  private static Identity otherOf(Dissent dissent) {
    return Facts.signerOf(dissent.votes().getLie());
  }

  private static SpecimenMessage.Builder noticeOf(Hash basis, Dissent dissent) {
    var notice = SpecimenMessage.newBuilder().setBasis(basis.bytes());
    notice
        .getDisputeBuilder()
        .setJobId(dissent.job().id().bytes())
        .setVotes(dissent.votes().toByteString());
    return notice;
  }
}
