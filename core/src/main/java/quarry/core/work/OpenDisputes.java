package quarry.core.work;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.checks.DissentingVotes;
import quarry.core.checks.Items;
import quarry.core.checks.SelfTest;
import quarry.core.facts.Conviction;
import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.WorkMessages;
import quarry.model.Hash;
import quarry.wire.CheckItem;
import quarry.wire.LieProof;
import quarry.wire.SpecimenMessage;

/**
 * The items of one job on which a keeper has seen two members' votes differ, and neither is
 * shunned. Each is open until one is, or all who told of it have dropped it.
 */
final class OpenDisputes {
  private static final int MAX_OPEN = 64;
  private static final int MAX_PER_MEMBER = 2;
  private static final int MAX_INFORMANTS = 8;

  /** After so many requests with no answer, the next informant is asked. */
  private static final int MAX_UNANSWERED = 2;

  private static final class Dispute {
    final List<Identity> parties;
    final ArrayDeque<PeerId> informants = new ArrayDeque<>();
    final LieProof votes;

    /** The first, and then one of a second member. */
    final List<SpecimenMessage.Dispute> notices = new ArrayList<>(2);

    /** Until this keeper has taken it up. */
    @Nullable CheckItem item;

    int unanswered;

    Dispute(List<Identity> parties, LieProof votes) {
      this.parties = parties;
      this.votes = votes;
    }
  }

  private final Env env;
  private final Job job;
  private final SelfTest selfTest;
  private final DisputeStore store;
  private final Map<Hash, Dispute> byBasis = new LinkedHashMap<>();
  private long settledMs = Long.MIN_VALUE;

  OpenDisputes(Env env, Job job, SelfTest selfTest, DisputeStore store) {
    this.store = store;
    this.selfTest = selfTest;
    this.env = env;
    this.job = job;
  }

  void restore() {
    store.of(job.id()).forEach(this::add);
  }

  void hear(Identity from, SpecimenMessage.Dispute notice) {
    LieProof votes = Conviction.parse(notice.getVotes());
    if (Conviction.parties(votes, env.trust()).getLast().equals(from)) {
      learn(List.of(notice));
      Dispute dispute = byBasis.get(Facts.hash(votes.getBasis()));
      if (dispute != null && from.peer().equals(dispute.informants.peekFirst())) {
        dispute.unanswered = 0;
      }
    }
  }

  /** Their votes are signed, so another keeper can pass them on. */
  void learn(List<SpecimenMessage.Dispute> notices) {
    try {
      notices.stream().limit(2 * MAX_OPEN).forEach(this::add);
    } finally {
      save();
    }
  }

  private void save() {
    store.set(job.id(), byBasis.values().stream().flatMap(it -> it.notices.stream()).toList());
  }

  private void add(SpecimenMessage.Dispute notice) {
    LieProof votes = Conviction.parse(notice.getVotes());
    List<Identity> parties = Conviction.parties(votes, env.trust());
    Identity from = parties.getLast();
    if (!Facts.isOf(job, votes.getBasis())
        || parties.size() != 2
        || job.electorate().count(parties) != 2) {
      return;
    }
    dropSettled();
    Hash basis = Facts.hash(votes.getBasis());
    long told =
        byBasis.values().stream()
            .filter(it -> it.parties.getLast().person().equals(from.person()))
            .count();
    // Without its padding, if it has any.
    var kept = SpecimenMessage.Dispute.newBuilder().setVotes(notice.getVotes());
    if (byBasis.size() < MAX_OPEN && told < MAX_PER_MEMBER && !byBasis.containsKey(basis)) {
      Dispute opened = new Dispute(parties, votes);
      if (notice.hasItem()
          && notice.getItem().getSerializedSize() <= DissentingVotes.MAX_ITEM_BYTES) {
        Items.verifyAgainst(job, votes, notice.getItem(), env);
        opened.item = notice.getItem();
        kept.setItem(notice.getItem());
      }
      opened.notices.add(kept.build());
      byBasis.put(basis, opened);
    }
    Dispute dispute = byBasis.get(basis);
    if (dispute == null) {
      return;
    }
    if (dispute.notices.size() == 1 && !from.person().equals(dispute.parties.getLast().person())) {
      dispute.notices.add(kept.build());
    }
    if (dispute.informants.size() < MAX_INFORMANTS && !dispute.informants.contains(from.peer())) {
      dispute.informants.add(from.peer());
    }
  }

  void dropped(PeerId informant, Hash basis) {
    Dispute dispute = byBasis.get(basis);
    if (dispute != null && dispute.informants.remove(informant) && dispute.informants.isEmpty()) {
      byBasis.remove(basis);
      save();
    }
  }

  /**
   * Asks one informant of each to see it through, and says whether there are any. If none answers,
   * this keeper runs its item, once.
   */
  boolean pursue(long longestStepMs) {
    dropSettled();
    byBasis.forEach((basis, dispute) -> {
      if (dispute.unanswered > 0 && dispute.unanswered % MAX_UNANSWERED == 0) {
        dispute.informants.add(dispute.informants.removeFirst());
      }
      if (dispute.unanswered++ >= MAX_UNANSWERED * dispute.informants.size()
          && dispute.item != null) {
        selfTest.arbitrate(job, dispute.votes, dispute.item, longestStepMs);
        dispute.item = null;
      }
      var request = SpecimenMessage.newBuilder().setBasis(basis.bytes());
      WorkMessages.send(env, dispute.informants.getFirst(), request.setPursue(job.id().bytes()));
    });
    return !byBasis.isEmpty();
  }

  boolean isAnySeconded() {
    return byBasis.values().stream().anyMatch(it -> it.notices.size() > 1);
  }

  /** When a conviction was last found to have closed one. */
  long settledMs() {
    return settledMs;
  }

  private void dropSettled() {
    Predicate<Identity> isShunned = party -> !job.reliesOn(party, env.trust());
    for (Dispute dispute : List.copyOf(byBasis.values())) {
      if (dispute.parties.stream().anyMatch(isShunned)) {
        byBasis.values().remove(dispute);
        settledMs = env.clock().nowMs();
        if (dispute.item != null) {
          selfTest.supplySpecimen(job, dispute.item);
        }
      }
    }
  }
}
