package quarry.core.checks;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.mail.Outbox;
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

  /** A keeper takes no more notices from one member in one job. */
  public static final int MAX_PER_MEMBER = 2;

  private static final int REMEMBERED = 8;

  /** A notice is repeated, as a split or a change of keepers may lose it, but ever more seldom. */
  private static final int AGE_PER_NOTICE = 4;

  /** How far this peer has got with a panel. */
  private sealed interface Stage {}

  private record Dormant(long untilMs) implements Stage {}

  private record Sitting() implements Stage {}

  private record Fruitless() implements Stage {}

  /** Calls a panel, and tells of its end. */
  interface Panel {
    void call(Consumer<Unheard> over);
  }

  private static final class Dissent {
    final Job job;
    final LieProof votes;
    final CheckItem item;
    final Panel panel;
    final long sinceMs;
    Stage stage;

    Dissent(Job job, LieProof votes, CheckItem item, Panel panel, long nowMs) {
      this.job = job;
      this.votes = votes;
      this.item = item;
      this.panel = panel;
      sinceMs = nowMs;
      stage = new Dormant(nowMs);
    }
  }

  private final Env env;
  private final Outbox outbox;
  private final Lru<Hash, Dissent> byBasis = new Lru<>(REMEMBERED);
  private final StoredDissents stored;
  private final Predicate<Hash> isAsked;

  /** {@code isAsked} says whether this peer is collecting votes on a basis. */
  DissentingVotes(Env env, Outbox outbox, Predicate<Hash> isAsked) {
    this.env = env;
    this.outbox = outbox;
    this.isAsked = isAsked;
    stored = new StoredDissents(env);
  }

  /** {@code votes} has this peer's as its panel of one, and the other's as the lie. */
  void add(Job job, LieProof votes, CheckItem item, Panel panel) {
    Hash basis = Facts.hash(votes.getBasis());
    Dissent dissent = new Dissent(job, votes, item, panel, env.clock().nowMs());
    if (isOpen(dissent) && byBasis.putIfAbsent(basis, dissent) == null) {
      if (item.getSerializedSize() > MAX_ITEM_BYTES) {
        SpecimenMessage.Builder whole = noticeOf(job, votes, null);
        whole.getDisputeBuilder().setItem(item);
        stored.add(basis, whole.build());
      }
      tellKeepers(basis);
    }
  }

  boolean has(Hash basis) {
    return byBasis.containsKey(basis);
  }

  private void tellKeepers(Hash basis) {
    Dissent dissent = byBasis.get(basis);
    if (dissent == null) {
      return;
    }
    long ageMs = env.clock().nowMs() - dissent.sinceMs;
    if (ageMs >= Timings.SPECIMEN_MS || !isOpen(dissent)) {
      forget(basis);
      return;
    } else if (!(dissent.stage instanceof Fruitless)) {
      SpecimenMessage.Builder notice = noticeOf(dissent.job, dissent.votes, dissent.item);
      if (ageMs < Timings.LONGEST_REST_MS) {
        outbox.tellUrgently(dissent.job, notice);
      } else {
        outbox.tell(dissent.job, notice);
      }
    }
    env.clock()
        .after(Math.max(Timings.LONGEST_REST_MS, ageMs / AGE_PER_NOTICE), () -> tellKeepers(basis));
  }

  /** Someone has been shunned, which may have made an item needless to keep. */
  void dropSettled() {
    byBasis.values().stream()
        .filter(it -> !isOpen(it))
        .map(it -> Facts.hash(it.votes.getBasis()))
        .toList()
        .forEach(this::forget);
  }

  private void forget(Hash basis) {
    byBasis.remove(basis);
    stored.remove(basis);
  }

  /**
   * The other party may not ask, or a liar could have every peer call a panel on a long item. A
   * peer that has forgotten the dispute calls none, and the keeper judges the item itself.
   */
  void pursue(Identity asker, SpecimenMessage request) {
    Hash basis = Hash.from(request.getBasis());
    Dissent dissent = byBasis.get(basis);
    if (dissent == null) {
      stored.serve(asker.peer(), basis);
    } else if (dissent.stage instanceof Fruitless) {
      if (!isAsked.test(basis)) {
        var answer = request.toBuilder().setDropped(Hash.from(request.getPursue()).bytes());
        WorkMessages.send(env, asker.peer(), answer);
      }
    } else if (isOpen(dissent)) {
      if (dissent.stage instanceof Dormant(long untilMs)
          && untilMs <= env.clock().nowMs()
          && !isAsked.test(basis)) {
        if (otherOf(dissent).person().equals(asker.person())) {
          return;
        }
        dissent.stage = new Sitting();
        dissent.panel.call(unheard -> dissent.stage = afterPanel(dissent, unheard));
      }
      WorkMessages.send(env, asker.peer(), noticeOf(dissent.job, dissent.votes, null));
    }
  }

  /** Those who have refused may only be busy, so their absence counts once it has lasted. */
  private Stage afterPanel(Dissent dissent, Unheard unheard) {
    long nowMs = env.clock().nowMs();
    long ageMs = nowMs - dissent.sinceMs;
    return unheard == Unheard.NOBODY || (unheard == Unheard.REFUSERS && ageMs > Timings.ABSENT_MS)
        ? new Fruitless()
        : new Dormant(nowMs + Math.min(ageMs / AGE_PER_NOTICE, Timings.LONGEST_REST_MS));
  }

  private boolean isOpen(Dissent dissent) {
    return List.of(env.self(), otherOf(dissent)).stream()
        .allMatch(it -> dissent.job.reliesOn(it, env.trust()));
  }

  private static Identity otherOf(Dissent dissent) {
    return Facts.signerOf(dissent.votes.getLie());
  }

  static SpecimenMessage.Builder noticeOf(Job job, LieProof votes, @Nullable CheckItem item) {
    var notice = SpecimenMessage.newBuilder().setBasis(Facts.hash(votes.getBasis()).bytes());
    notice.getDisputeBuilder().setJobId(job.id().bytes()).setVotes(votes.toByteString());
    if (item != null && item.getSerializedSize() <= MAX_ITEM_BYTES) {
      notice.getDisputeBuilder().setItem(item);
    }
    return notice;
  }
}
