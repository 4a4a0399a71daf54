package quarry.core.work;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.checks.DissentingVotes;
import quarry.core.checks.Items;
import quarry.core.checks.PendingClaim;
import quarry.core.checks.SelfTest;
import quarry.core.facts.Conviction;
import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Person;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.loans.BackupDeadline;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.CheckItem;
import quarry.wire.LieProof;
import quarry.wire.SpecimenMessage;

/**
 * The items of one job on which a keeper has seen two members' votes differ, and neither is
 * shunned. Each is open until one is, or all who told of it have dropped it. The specimens of the
 * settled ones are passed on with them.
 *
 * <p>A run whose check is late or overtaken counts as a dispute with one party. If that one does
 * not see it through, keepers take turns at running it, until f + 1 of them agree with it.
 */
final class OpenDisputes {
  private static final int MAX_OPEN = 64;

  /** Any member can make these up at no risk, so they have places of their own. */
  private static final int MAX_UNCOMPARED = 16;

  private static final int MAX_INFORMANTS = 8;

  /** After so many requests with no answer, the next informant is asked. */
  private static final int MAX_UNANSWERED = 2;

  /** An informant that has not answered for so long calls no panel. It may have restarted. */
  private static final long ANSWER_MS = Timings.STRANDED_MS;

  private static final class Informant {
    final Identity who;
    long heardMs = Long.MIN_VALUE;

    Informant(Identity who) {
      this.who = who;
    }
  }

  private static final class Dispute {
    final List<Identity> parties;
    final ArrayDeque<Informant> informants = new ArrayDeque<>();
    final LieProof votes;

    /** The first, and then one of a second member. */
    final List<SpecimenMessage.Dispute> notices = new ArrayList<>(2);

    final long sinceMs;

    /** The other keepers that have run it, and agree with its one party. */
    final Set<Person> agreeing = new HashSet<>(0);

    @Nullable CheckItem item;
    boolean isTakenUp;
    boolean isRunningHere;

    /** A run before the job's end found no answer. It may have lacked the time or the data. */
    boolean hasFailedEarly;

    /** It has held an outcome for all of its time, on one member's word. */
    boolean hasHadItsHold;

    int unanswered;
    int itemAsks;

    Dispute(List<Identity> parties, LieProof votes, long sinceMs) {
      this.parties = parties;
      this.votes = votes;
      this.sinceMs = sinceMs;
    }

    long claimedMs() {
      return item == null ? 0 : Math.clamp(item.getCpuMicros() / 1000, 0, Integer.MAX_VALUE);
    }

    /** The first to tell of it. */
    PeerId informant() {
      return parties.getLast().peer();
    }

    boolean hasParty(Identity member) {
      return parties.stream().anyMatch(it -> it.person().equals(member.person()));
    }

    boolean isSeconded() {
      return notices.size() > 1;
    }
  }

  private record Key(Hash basis, boolean isUncompared) {
    static Key of(LieProof votes) {
      return new Key(Facts.hash(votes.getBasis()), votes.getPanelCount() == 0);
    }
  }

  private record Run(Key key, PeerId host) {}

  private final Env env;
  private final Job job;
  private final SelfTest selfTest;
  private final DisputeStore store;
  private final Supplier<List<PeerId>> keepers;
  private final Map<Key, Dispute> open = new LinkedHashMap<>();

  /** A keeper that has missed their end may tell of them again. */
  private final Lru<Run, Boolean> compared = new Lru<>(MAX_OPEN);

  private List<Identity> lastSettled = List.of();
  private long settledMs = Long.MIN_VALUE;

  OpenDisputes(
      Env env, Job job, SelfTest selfTest, DisputeStore store, Supplier<List<PeerId>> keepers) {
    this.keepers = keepers;
    this.store = store;
    this.selfTest = selfTest;
    this.env = env;
    this.job = job;
  }

  void restore() {
    learn(store.of(job.id()));
  }

  /** For another keeper. */
  List<SpecimenMessage.Dispute> notices() {
    var settled =
        selfTest.specimensOf(job).stream()
            .map(it -> SpecimenMessage.Dispute.newBuilder().setSpecimen(it.toByteString()).build());
    return Stream.concat(store.of(job.id()).stream(), settled).toList();
  }

  void hear(Identity from, SpecimenMessage.Dispute notice) {
    LieProof votes = Conviction.parse(notice.getVotes());
    if (Conviction.parties(votes, env.trust()).getLast().equals(from)) {
      learn(List.of(notice));
      Dispute dispute = open.get(Key.of(votes));
      if (dispute != null && isSmall(notice.getItem())) {
        answered(dispute, from);
      } else if (dispute != null && dispute.item == null && dispute.unanswered > 0) {
        // From a party that has restarted.
        Items.verifyAgainst(job, dispute.votes, notice.getItem(), env);
        dispute.item = notice.getItem();
      }
    }
  }

  /** Of a notice that is not verified yet. */
  boolean hasRoomFor(Identity from, SpecimenMessage.Dispute notice) {
    Key key = Key.of(Conviction.parse(notice.getVotes()));
    dropSettled();
    return open.containsKey(key) || hasRoomFor(key, from.person());
  }

  private static boolean isSmall(CheckItem item) {
    return item.getSerializedSize() <= DissentingVotes.MAX_ITEM_BYTES;
  }

  private void answered(Dispute dispute, Identity from) {
    for (Informant informant : dispute.informants) {
      if (informant.who.peer().equals(from.peer())) {
        informant.heardMs = env.clock().nowMs();
        dispute.unanswered = informant == dispute.informants.getFirst() ? 0 : dispute.unanswered;
      }
    }
  }

  /** Their votes are signed, so another keeper can pass them on. */
  void learn(List<SpecimenMessage.Dispute> notices) {
    try {
      notices.stream().limit(3 * MAX_OPEN).forEach(this::add);
    } finally {
      save();
    }
  }

  private void save() {
    store.set(job.id(), open.values().stream().flatMap(it -> it.notices.stream()).toList());
  }

  private void take(ByteString specimen) {
    try {
      selfTest.take(specimen);
    } catch (Malformed lapsed) {
      // Revocations may have taken its panel since it was stored.
      env.monitor().count("checks_specimens_lapsed", 1);
    }
  }

  private void add(SpecimenMessage.Dispute notice) {
    if (!notice.getSpecimen().isEmpty()) {
      take(notice.getSpecimen());
      return;
    }
    LieProof votes = Conviction.parse(notice.getVotes());
    List<Identity> parties = Conviction.parties(votes, env.trust());
    Identity from = parties.getLast();
    if (!Facts.isOf(job, votes.getBasis())
        || parties.size() > 2
        || job.electorate().count(parties) != parties.size()) {
      return;
    }
    dropSettled();
    Key key = Key.of(votes);
    if (compared.containsKey(new Run(key, from.peer()))
        || (!open.containsKey(key) && !hasRoomFor(key, from.person()))) {
      return;
    }
    Dispute dispute = open.getOrDefault(key, new Dispute(parties, votes, env.clock().nowMs()));
    boolean isOfNewMember =
        dispute.notices.isEmpty() || !from.person().equals(dispute.parties.getLast().person());
    if (isOfNewMember && dispute.notices.size() < parties.size()) {
      // Without its padding, if it has any.
      var kept = SpecimenMessage.Dispute.newBuilder().setVotes(notice.getVotes());
      // A liar may be the first to tell of it, and leave the item out.
      if (dispute.item == null && notice.hasItem() && isSmall(notice.getItem())) {
        Items.verifyAgainst(job, dispute.votes, notice.getItem(), env);
        dispute.item = notice.getItem();
        kept.setItem(notice.getItem());
      }
      dispute.notices.add(kept.build());
    }
    open.put(key, dispute);
    if (dispute.informants.size() < (key.isUncompared() ? 1 : MAX_INFORMANTS)
        && dispute.informants.stream().noneMatch(it -> it.who.person().equals(from.person()))) {
      dispute.informants.add(new Informant(from));
    }
  }

  private boolean hasRoomFor(Key key, Person informant) {
    List<Person> openers =
        open.entrySet().stream()
            .filter(it -> it.getKey().isUncompared() == key.isUncompared())
            .map(it -> it.getValue().parties.getLast().person())
            .toList();
    return openers.size() < (key.isUncompared() ? MAX_UNCOMPARED : MAX_OPEN)
        && Collections.frequency(openers, informant) < DissentingVotes.MAX_PER_MEMBER;
  }

  void dropped(PeerId informant, Hash basis) {
    for (Key key : List.of(new Key(basis, false), new Key(basis, true))) {
      Dispute dispute = open.get(key);
      if (dispute != null
          && dispute.informants.removeIf(it -> it.who.peer().equals(informant))
          && dispute.informants.isEmpty()) {
        open.remove(key);
        save();
      }
    }
  }

  /** Another keeper has run the item, and found what its host has. */
  void compared(Identity keeper, Hash basis, PeerId host) {
    Key key = new Key(basis, true);
    Dispute dispute = open.get(key);
    if (dispute != null
        && dispute.informant().equals(host)
        && keepers.get().contains(keeper.peer())
        && !dispute.hasParty(keeper)
        && dispute.agreeing.add(keeper.person())
        && dispute.agreeing.size() > job.collusion()) {
      close(key, dispute);
    }
  }

  private void close(Key key, Dispute dispute) {
    open.remove(key, dispute);
    compared.put(new Run(key, dispute.informant()), true);
    save();
  }

  /** While the job runs: sees to the runs that their hosts have had time to compare. */
  void pursueOverdue(long longestStepMs) {
    dropSettled();
    new LinkedHashMap<>(open)
        .forEach((key, dispute) -> {
          long turnMs = PendingClaim.seenThroughMs(Math.min(dispute.claimedMs(), longestStepMs));
          if (key.isUncompared()
              && !dispute.hasFailedEarly
              && env.clock().nowMs() >= dispute.sinceMs + turnMs
              && isForsaken(key, dispute, turnMs, false)
              && selfTest.hasTimeToArbitrate()) {
            takeUp(key, dispute, longestStepMs, true);
          }
        });
  }

  /**
   * At the job's end: asks one informant of each to see it through, and says whether there are any.
   * If none answers, this keeper runs its item, once. When time is short it does that anyway, and
   * asks all of them, since the one that answers may be the liar.
   */
  boolean pursue(long longestStepMs, boolean isTimeShort) {
    dropSettled();
    new LinkedHashMap<>(open)
        .forEach((key, dispute) -> {
          long turnMs = BackupDeadline.ofStep(Math.min(dispute.claimedMs(), longestStepMs));
          if (isForsaken(key, dispute, turnMs, isTimeShort) || isTimeShort) {
            takeUp(key, dispute, longestStepMs, false);
          }
        });
    return open.values().stream().anyMatch(it -> it.isSeconded() || !it.hasHadItsHold);
  }

  /** An outcome has come. */
  void beginHold() {
    open.values().forEach(dispute -> dispute.itemAsks = 0);
  }

  /** The time of the hold that began then is up. */
  void endHold(long sinceMs) {
    open.values().forEach(dispute -> dispute.hasHadItsHold |= dispute.sinceMs <= sinceMs);
  }

  /** Asks about it again, as is done once a tick, and says whether this keeper is to run it. */
  private boolean isForsaken(Key key, Dispute dispute, long turnMs, boolean asksAll) {
    if (dispute.unanswered > 0 && dispute.unanswered % MAX_UNANSWERED == 0) {
      dispute.informants.add(dispute.informants.removeFirst());
    }
    long forsakenTicks = dispute.unanswered++ - (long) MAX_UNANSWERED * dispute.informants.size();
    // Its one party calls no panel, and is asked only in case its word was lost.
    if (!key.isUncompared() || forsakenTicks < 0) {
      var request =
          SpecimenMessage.newBuilder().setBasis(key.basis().bytes()).setPursue(job.id().bytes());
      dispute.informants.stream()
          .limit(asksAll ? MAX_INFORMANTS : 1)
          .forEach(it -> WorkMessages.send(env, it.who.peer(), request));
    }
    return forsakenTicks * Timings.TICK_MS >= (key.isUncompared() ? turnAt(key) * turnMs : 0);
  }

  /** Each item has its own order of the keepers, in which the first f + 1 have turn 0. */
  private int turnAt(Key key) {
    List<PeerId> committee = keepers.get();
    long place = committee.indexOf(env.self().peer()) + key.basis().a();
    return Math.max(0, Math.floorMod(place, Math.max(1, committee.size())) - job.collusion());
  }

  private void takeUp(Key key, Dispute dispute, long longestStepMs, boolean isEarly) {
    if (dispute.isTakenUp
        || !selfTest.canRun(job)
        || (key.isUncompared() && dispute.hasParty(env.self()))) {
      return;
    } else if (dispute.item == null) {
      askForItem(key, dispute);
      return;
    }
    dispute.isTakenUp = true;
    dispute.isRunningHere = true;
    selfTest.arbitrate(
        job,
        dispute.votes,
        dispute.item,
        // Two members have run it to its end, whatever the root's holder says of the job's steps.
        Math.max(longestStepMs, dispute.isSeconded() ? Timings.LONGEST_STEP_MS : 0),
        isConfirmed -> {
          // Its own notice, if it has differed, is still on its way.
          env.clock().after(Timings.TICK_MS, () -> dispute.isRunningHere = false);
          if (isConfirmed) {
            confirm(key, dispute);
          } else if (isEarly) {
            dispute.hasFailedEarly = true;
            dispute.isTakenUp = false;
          }
        });
  }

  /**
   * One that was too large for its notice. Its host may be gone, so it is asked ever more seldom.
   */
  private void askForItem(Key key, Dispute dispute) {
    if (key.isUncompared() && Integer.bitCount(++dispute.itemAsks) == 1) {
      var request = SpecimenMessage.newBuilder().setBasis(key.basis().bytes()).setWantItem(true);
      WorkMessages.send(env, dispute.informant(), request);
    }
  }

  private void confirm(Key key, Dispute dispute) {
    close(key, dispute);
    var news = SpecimenMessage.newBuilder().setBasis(key.basis().bytes());
    news.getComparedBuilder().setJobId(job.id().bytes()).setHost(dispute.informant().bytes());
    keepers.get().stream()
        .filter(it -> key.isUncompared() && !it.equals(env.self().peer()))
        .forEach(it -> WorkMessages.send(env, it, news));
  }

  boolean isAnySeconded() {
    return open.values().stream().anyMatch(Dispute::isSeconded);
  }

  /** Whether some honest peer is still at work on one: this keeper, or one of over f informants. */
  boolean isAnyPursued() {
    long sinceMs = env.clock().nowMs() - ANSWER_MS;
    for (Dispute dispute : open.values()) {
      List<PeerId> atWork =
          dispute.informants.stream()
              .filter(it -> it.heardMs >= sinceMs)
              .map(it -> it.who.peer())
              .toList();
      if (dispute.isSeconded()
          && (dispute.isRunningHere
              || atWork.contains(env.self().peer())
              || atWork.size() > Math.max(1, job.collusion()))) {
        return true;
      }
    }
    return false;
  }

  boolean mayLackASpecimen() {
    return selfTest.specimensOf(job).stream()
        .map(it -> Facts.signerOf(it.getProof().getLie()))
        .noneMatch(lastSettled::contains);
  }

  /** When a conviction was last found to have closed one. */
  long settledMs() {
    return settledMs;
  }

  private void dropSettled() {
    Predicate<Identity> isShunned = party -> !job.reliesOn(party, env.trust());
    for (Dispute dispute : List.copyOf(open.values())) {
      if (dispute.parties.stream().anyMatch(isShunned)) {
        open.values().remove(dispute);
        settledMs = env.clock().nowMs();
        lastSettled = dispute.parties;
        if (dispute.item != null) {
          selfTest.supplySpecimen(job, dispute.item);
        }
      }
    }
  }
}
