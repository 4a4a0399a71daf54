package quarry.core.keepers.seats;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.keepers.consensus.CommitteeSeat;
import quarry.core.keepers.record.Committee;
import quarry.core.keepers.storage.Entry;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.keepers.storage.RecordPlacement;
import quarry.core.keepers.storage.RecordStore;
import quarry.core.keepers.storage.SeatTokens;
import quarry.core.keepers.storage.Shortage;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Repeater;
import quarry.model.Hash;
import quarry.wire.KeepersMessage.Holding;
import quarry.wire.KeepersMessage.Item;
import quarry.wire.Stand;

/**
 * Sees to it that each record is where it belongs, and drops it when its time is over. It compares
 * the member list with who has confirmed a copy, so a quiet grid costs no messages.
 */
public final class ReplicaRepair {
  private static final long SWEEP_MS = 2_000;
  private static final int VISITS_PER_SWEEP = 50;
  private static final int VISITS_PER_BATCH = 256;
  private static final int VISITS_BESIDE_HAND_OVERS = 4;
  private static final long BATCH_MS = 20;
  private static final long BUSY_BATCH_MS = 250;
  private static final int MAX_RETRY_DOUBLINGS = 8;

  /** These spread news at once. The others save theirs up, and have one message for many jobs. */
  private static final int PROMPT_SEATS = 2;

  private static final long LATE_MS = 8_000;

  /** Finds copies that a peer has lost unnoticed. */
  private static final long REFRESH_MS = 24 * 3_600_000;

  /** How a bystander learns that the job has moved on. */
  private static final long BYSTANDER_REFRESH_MS = 60_000;

  private final KeeperContext keeperContext;
  private final RecordStore recordStore;
  private final SeatTokens seatTokens;
  private final SeatManager seatManager;
  private final AntiEntropy antiEntropy;
  private final Set<Hash> due = new LinkedHashSet<>();
  private final Set<Hash> unsettled = new LinkedHashSet<>();

  /** Those that a revocation may have cost a copy, until that is made up for. */
  private final Set<Hash> stale = new HashSet<>();

  private Clock.@Nullable Timer batch;
  private final Repeater sweeps;
  private long listDigest;

  /** At a start any charter is new, since a revocation may have come just before. */
  private long serial = -1;

  /** A rival charter adds to these, and leaves the serial as it is. */
  private int revokedKeys;

  /** The member list drops a revoked member only a moment after the charter does. */
  private long charterNewUntilMs = Long.MIN_VALUE;

  private Hash cursor = new Hash(0, 0, 0, 0);

  public ReplicaRepair(
      KeeperContext keeperContext,
      RecordStore recordStore,
      SeatTokens seatTokens,
      SeatManager seatManager,
      AntiEntropy antiEntropy) {
    this.keeperContext = keeperContext;
    this.recordStore = recordStore;
    this.seatTokens = seatTokens;
    this.seatManager = seatManager;
    this.antiEntropy = antiEntropy;
    sweeps =
        Repeater.onBeat(
            keeperContext.env().clock(),
            SWEEP_MS,
            () -> !recordStore.entries().isEmpty(),
            this::sweep);
  }

  public void start() {
    sweeps.keepGoing();
  }

  public void changed(Hash id) {
    Entry entry = recordStore.find(id);
    if (entry != null) {
      entry.retryMs =
          entry.seat < PROMPT_SEATS || !entry.durable
              ? Long.MIN_VALUE
              : (Math.floorDiv(keeperContext.nowMs(), LATE_MS) + 1) * LATE_MS;
      entry.retries = 0;
      unsettled.add(id);
      if (entry.seat >= 0 && entry.seat < PROMPT_SEATS) {
        due.add(id);
        visitLater(BATCH_MS);
      }
      sweeps.keepGoing();
    }
  }

  /** A peer cannot hold the job, so the next one is asked soon. */
  public void declined(Hash id) {
    Entry entry = recordStore.find(id);
    if (entry != null && entry.durable) {
      entry.retryMs = Math.min(entry.retryMs, keeperContext.nowMs() + SWEEP_MS / 2);
      unsettled.add(id);
    }
  }

  /** How many results are still being copied since the charter last changed. */
  public int backlog() {
    boolean isSwept =
        !isAmended() && (!isCharterNew() || listDigest == keeperContext.members().digest());
    return isSwept ? stale.size() : recordStore.entries().size();
  }

  /** How many of this peer's results have that shortage, as of their last visits. */
  public long count(Function<Entry, Shortage> shortage) {
    return recordStore.entries().values().stream()
        .filter(entry ->
            entry.durable
                && shortage.apply(entry).holds()
                && !recordStore.hasOutlivedRetention(entry))
        .count();
  }

  private boolean isAmended() {
    return serial != keeperContext.charter().getSerial()
        || revokedKeys != keeperContext.env().trust().revokedKeys();
  }

  private boolean isCharterNew() {
    return keeperContext.nowMs() < charterNewUntilMs;
  }

  private void sweep() {
    Set<PeerId> restarted = antiEntropy.takeRestarted();
    if (!restarted.isEmpty()) {
      for (Entry entry : recordStore.entries().values()) {
        entry.holders.retain(peer -> !restarted.contains(peer));
        entry.listers.retain(peer -> !restarted.contains(peer));
      }
    }
    boolean isAmended = isAmended();
    if (isAmended) {
      serial = keeperContext.charter().getSerial();
      revokedKeys = keeperContext.env().trust().revokedKeys();
      charterNewUntilMs = keeperContext.nowMs() + LATE_MS;
    }
    if (isAmended || listDigest != keeperContext.members().digest() || !restarted.isEmpty()) {
      listDigest = keeperContext.members().digest();
      due.addAll(recordStore.entries().keySet());
      if (isCharterNew()) {
        stale.addAll(recordStore.entries().keySet());
      }
    }

    due.addAll(unsettled);
    // Records expire and files rot with no news, so all are visited in turn anyway.
    for (int i = 0; i < Math.min(VISITS_PER_SWEEP, recordStore.entries().size()); i++) {
      Hash next = recordStore.entries().higherKey(cursor);
      cursor = next != null ? next : recordStore.entries().firstKey();
      due.add(cursor);
    }
    visitLater(0);
  }

  private void visitLater(long delayMs) {
    if (batch == null && !due.isEmpty()) {
      batch = keeperContext.env().clock().after(delayMs, this::visitSome);
    }
  }

  private void visitSome() {
    batch = null;
    int visits = seatManager.isCrowded() ? VISITS_BESIDE_HAND_OVERS : VISITS_PER_BATCH;
    Map<PeerId, List<Item>> offers = new LinkedHashMap<>();
    for (Hash id : due.stream().limit(visits).toList()) {
      due.remove(id);
      unsettled.remove(id);
      Entry entry = recordStore.find(id);
      if (entry != null) {
        keeperContext.env().monitor().guard(() -> visit(entry, offers));
      }
      if (stale.contains(id) && !isBeingCopied(recordStore.find(id))) {
        stale.remove(id);
      }
    }
    offers.forEach(antiEntropy::offer);
    visitLater(BUSY_BATCH_MS);
  }

  private boolean isBeingCopied(@Nullable Entry entry) {
    return entry != null
        && entry.hasEnded()
        && seatManager.holding(entry) == Holding.WHOLE
        && RecordPlacement.of(keeperContext, entry, Holding.WHOLE).unconfirmed().stream()
            .anyMatch(peer -> entry.holders.of(peer) == Holding.SAVING);
  }

  private void visit(Entry entry, Map<PeerId, List<Item>> offers) {
    long nowMs = keeperContext.nowMs();
    CommitteeSeat tenure = seatManager.tenure(entry.id);
    boolean serves = tenure != null && tenure.status() != Stand.Status.BLANK;
    long wallMs = keeperContext.wallMs();
    boolean mayForget =
        !serves
            && !seatManager.isRead(entry.id)
            && nowMs >= entry.pinnedUntilMs
            && wallMs >= entry.owedUntilMs;
    if (mayBeAwaited(entry)) {
      entry.awaitedUntilMs = seatTokens.horizonMs();
    }
    if (recordStore.hasOutlivedRetention(entry) && mayForget && nowMs >= entry.awaitedUntilMs) {
      if (entry.hasEnded()) {
        // If this peer's clocks are wrong, the others must stop counting its copy.
        RecordPlacement others = RecordPlacement.of(keeperContext, entry, Holding.WHOLE);
        offer(offers, others.confirmed(), AntiEntropy.expiry(entry.id));
        offer(offers, others.awaited(entry), AntiEntropy.expiry(entry.id));
      }
      seatManager.forget(entry);
      return;
    }
    Holding holding = seatManager.holding(entry);
    if (holding != Holding.WHOLE) {
      unsettled.add(entry.id);
      if (entry.hasEnded() && holding != Holding.SAVING) {
        RecordPlacement recordPlacement = RecordPlacement.of(keeperContext, entry, holding);
        noteTargets(entry, recordPlacement.unconfirmed(), List.of());
        noteShortages(entry, recordPlacement);
      }
      if (!seatManager.isSaving(entry) && mayRetry(entry)) {
        complete(entry, holding, offers);
      }
      return;
    }

    if (tenure != null && !tenure.hasStarted() && entry.rank == 1 && !entry.goesOnAlone) {
      // It may never run, and the committee's own roll call spreads it.
      return;
    }
    if (nowMs >= entry.refreshMs) {
      entry.holders.clear();
      entry.lastCopy.askAllAgain();
      entry.fewCopies.askAllAgain();
      entry.listers.clear();
      long everyMs = entry.hasEnded() || serves ? REFRESH_MS : BYSTANDER_REFRESH_MS;
      entry.refreshMs = nowMs + everyMs / 2 + keeperContext.env().random().nextLong(everyMs);
    }
    RecordPlacement recordPlacement = RecordPlacement.of(keeperContext, entry, holding);
    if (serves && tenure != null) {
      // The committee's own roll call finds a keeper that lacks the record.
      recordPlacement = recordPlacement.without(tenure.chain().committee().peers());
    }
    List<PeerId> listers = unconfirmedListers(entry, serves);
    noteTargets(entry, recordPlacement.unconfirmed(), listers);
    noteShortages(entry, recordPlacement);
    if (recordPlacement.unconfirmed().isEmpty() && listers.isEmpty()) {
      entry.retries = 0;
      int enough = entry.hasEnded() ? entry.copies : keeperContext.survivors();
      if (mayForget
          && !recordPlacement.belongsHere()
          && entry.nextToken.isEmpty()
          && !seatManager.standsIn(entry.id)
          && recordPlacement.confirmed().size() >= enough) {
        seatManager.forget(entry);
      }
      return;
    }
    unsettled.add(entry.id);
    if (mayRetry(entry)) {
      offer(offers, recordPlacement.unconfirmed(), antiEntropy.recordItem(entry));
      offer(offers, listers, AntiEntropy.listingItem(entry));
    }
  }

  /** A result that has just come is unconfirmed too, but that is no cause for alarm. */
  private void noteShortages(Entry entry, RecordPlacement recordPlacement) {
    if (!entry.hasEnded()) {
      return;
    }
    int others = recordPlacement.confirmed().size();
    boolean isSettled =
        entry.durable
            && (recordPlacement.awaited(entry).isEmpty()
                || (stale.contains(entry.id) && !isCharterNew()));
    entry.lastCopy.note(others > 0, isSettled);
    entry.fewCopies.note(
        others > keeperContext.charter().getCrashedKeepers() || others + 1 >= entry.copies,
        isSettled);
  }

  /** Tries again for what this copy lacks. The others hear of a failure, and stop counting it. */
  private void complete(Entry entry, Holding holding, Map<PeerId, List<Item>> offers) {
    if (entry.hasEnded() && holding != Holding.SAVING) {
      RecordPlacement recordPlacement = RecordPlacement.of(keeperContext, entry, holding);
      // Even without its blobs, a result is worth passing on.
      offer(offers, recordPlacement.unconfirmed(), antiEntropy.recordItem(entry));
      offer(offers, recordPlacement.confirmed(), antiEntropy.recordItem(entry));
      offer(offers, unconfirmedListers(entry, false), AntiEntropy.listingItem(entry));
    }
    if (entry.durable) {
      seatManager.fetchBlobs(entry, keeperContext.self());
    } else {
      seatManager.persist(entry, keeperContext.self());
    }
  }

  private List<PeerId> unconfirmedListers(Entry entry, boolean serves) {
    List<PeerId> listers =
        entry.hasEnded() || serves ? keeperContext.listHolders(entry.owner) : List.of();
    entry.listers.dropStale(keeperContext.members());
    entry.listers.retain(listers::contains);
    return listers.stream().filter(peer -> entry.listers.of(peer) != Holding.WHOLE).toList();
  }

  /**
   * Whether a running job's keepers may yet need this copy, however old: it may be the only one of
   * a hand-over, or they count on its promise. Once they are back, they get time to say so.
   */
  private boolean mayBeAwaited(Entry entry) {
    boolean promised = !entry.nextToken.isEmpty();
    if (entry.hasEnded() || entry.chain == null || (entry.rank == 1 && !promised)) {
      return false;
    }
    Committee committee = entry.chain.committee();
    List<PeerId> keepers = committee.peers();
    return keepers.stream().filter(keeperContext.members()::isAlive).count()
            < committee.shape().quorum()
        || (promised
            && keepers.stream().anyMatch(keeper -> entry.holders.of(keeper) != Holding.SAVING));
  }

  /** Tries get rarer for a peer that cannot take a copy. That must not hold up one that can. */
  private void noteTargets(Entry entry, List<PeerId> holders, List<PeerId> listers) {
    long targets =
        Stream.concat(holders.stream(), listers.stream())
            .mapToLong(peer -> peer.hashCode() + keeperContext.members().incarnation(peer))
            .sum();
    if (targets != entry.targets && entry.retries > 0) {
      entry.retries = 0;
      entry.retryMs = Math.min(entry.retryMs, keeperContext.nowMs() + SWEEP_MS / 2);
    }
    entry.targets = targets;
  }

  private boolean mayRetry(Entry entry) {
    if (keeperContext.nowMs() < entry.retryMs) {
      return false;
    }
    int doublings = Math.min(entry.retries++, MAX_RETRY_DOUBLINGS);
    entry.retryMs = keeperContext.nowMs() + ((SWEEP_MS / 2) << doublings);
    return true;
  }

  static void offer(Map<PeerId, List<Item>> offers, List<PeerId> targets, Item item) {
    targets.forEach(target -> offers.computeIfAbsent(target, _ -> new ArrayList<>()).add(item));
  }
}
