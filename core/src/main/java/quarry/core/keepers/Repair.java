package quarry.core.keepers;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.model.Hash;
import quarry.wire.KeepersMessage.Holding;
import quarry.wire.KeepersMessage.Item;
import quarry.wire.Stand;

/**
 * Sees to it that each record is where it belongs, and drops it when its time is over. It compares
 * the member list with who has confirmed a copy, so a quiet grid costs no messages.
 */
final class Repair {
  private static final long SWEEP_MS = 2_000;
  private static final int VISITS_PER_SWEEP = 50;
  private static final int VISITS_PER_BATCH = 256;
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

  private final Context context;
  private final Store store;
  private final Tokens tokens;
  private final Custody custody;
  private final Exchange exchange;
  private final Set<Hash> due = new LinkedHashSet<>();
  private final Set<Hash> unsettled = new LinkedHashSet<>();

  /** Those that a revocation may have cost a copy, until that is made up for. */
  private final Set<Hash> stale = new HashSet<>();

  private Clock.@Nullable Timer batch;
  private boolean sweeping;
  private long listDigest;

  /** At a start any charter is new, since a revocation may have come just before. */
  private long serial = -1;

  /** A rival charter adds to these, and leaves the serial as it is. */
  private int revokedKeys;

  /** The member list drops a revoked member only a moment after the charter does. */
  private long charterNewUntilMs = Long.MIN_VALUE;

  private Hash cursor = new Hash(0, 0, 0, 0);

  Repair(Context context, Store store, Tokens tokens, Custody custody, Exchange exchange) {
    this.context = context;
    this.store = store;
    this.tokens = tokens;
    this.custody = custody;
    this.exchange = exchange;
  }

  void start() {
    sweepLater();
  }

  void changed(Hash id) {
    Entry entry = store.find(id);
    if (entry != null) {
      entry.retryMs =
          entry.seat < PROMPT_SEATS || !entry.durable
              ? Long.MIN_VALUE
              : (Math.floorDiv(context.nowMs(), LATE_MS) + 1) * LATE_MS;
      entry.retries = 0;
      unsettled.add(id);
      if (entry.seat >= 0 && entry.seat < PROMPT_SEATS) {
        due.add(id);
        visitLater(BATCH_MS);
      }
      sweepLater();
    }
  }

  /** A peer cannot hold the job, so the next one is asked soon. */
  void declined(Hash id) {
    Entry entry = store.find(id);
    if (entry != null && entry.durable) {
      entry.retryMs = Math.min(entry.retryMs, context.nowMs() + SWEEP_MS / 2);
      unsettled.add(id);
    }
  }

  /** How many results are still being copied since the charter last changed. */
  int backlog() {
    boolean isSwept = !isAmended() && (!isCharterNew() || listDigest == context.members().digest());
    return isSwept ? stale.size() : store.entries().size();
  }

  /** How many results this peer alone has, as of their last visits. */
  long lastCopies() {
    return store.entries().values().stream()
        .filter(entry -> entry.isLastCopy && !store.hasOutlivedRetention(entry))
        .count();
  }

  private boolean isAmended() {
    return serial != context.charter().getSerial()
        || revokedKeys != context.env().trust().revokedKeys();
  }

  private boolean isCharterNew() {
    return context.nowMs() < charterNewUntilMs;
  }

  private void sweepLater() {
    if (!sweeping && !store.entries().isEmpty()) {
      sweeping = true;
      context.env().clock().after(context.env().clock().period(SWEEP_MS), this::sweep);
    }
  }

  private void sweep() {
    sweeping = false;
    Set<PeerId> restarted = exchange.takeRestarted();
    if (!restarted.isEmpty()) {
      for (Entry entry : store.entries().values()) {
        entry.holders.retain(peer -> !restarted.contains(peer));
        entry.listers.retain(peer -> !restarted.contains(peer));
      }
    }
    boolean isAmended = isAmended();
    if (isAmended) {
      serial = context.charter().getSerial();
      revokedKeys = context.env().trust().revokedKeys();
      charterNewUntilMs = context.nowMs() + LATE_MS;
    }
    if (isAmended || listDigest != context.members().digest() || !restarted.isEmpty()) {
      listDigest = context.members().digest();
      due.addAll(store.entries().keySet());
      if (isCharterNew()) {
        stale.addAll(store.entries().keySet());
      }
    }

    due.addAll(unsettled);
    // Records expire and files rot with no news, so all are visited in turn anyway.
    for (int i = 0; i < Math.min(VISITS_PER_SWEEP, store.entries().size()); i++) {
      Hash next = store.entries().higherKey(cursor);
      cursor = next != null ? next : store.entries().firstKey();
      due.add(cursor);
    }
    visitLater(0);
    sweepLater();
  }

  private void visitLater(long delayMs) {
    if (batch == null && !due.isEmpty()) {
      batch = context.env().clock().after(delayMs, this::visitSome);
    }
  }

  private void visitSome() {
    batch = null;
    Map<PeerId, List<Item>> offers = new LinkedHashMap<>();
    for (Hash id : due.stream().limit(VISITS_PER_BATCH).toList()) {
      due.remove(id);
      unsettled.remove(id);
      Entry entry = store.find(id);
      if (entry != null) {
        visit(entry, offers);
      }
      if (stale.contains(id) && !isBeingCopied(store.find(id))) {
        stale.remove(id);
      }
    }
    offers.forEach(exchange::offer);
    visitLater(BUSY_BATCH_MS);
  }

  private boolean isBeingCopied(@Nullable Entry entry) {
    return entry != null
        && entry.hasEnded()
        && custody.holding(entry) == Holding.WHOLE
        && Placement.of(context, entry, Holding.WHOLE).unconfirmed().stream()
            .anyMatch(peer -> entry.holders.of(peer) == Holding.SAVING);
  }

  private void visit(Entry entry, Map<PeerId, List<Item>> offers) {
    long nowMs = context.nowMs();
    Tenure tenure = custody.tenure(entry.id);
    boolean serves = tenure != null && tenure.status() != Stand.Status.BLANK;
    long wallMs = context.wallMs();
    boolean mayForget = !serves && nowMs >= entry.pinnedUntilMs && wallMs >= entry.owedUntilMs;
    if (mayBeAwaited(entry)) {
      entry.awaitedUntilMs = tokens.horizonMs();
    }
    if (mayForget && store.hasOutlivedRetention(entry) && nowMs >= entry.awaitedUntilMs) {
      custody.forget(entry);
      return;
    }
    Holding holding = custody.holding(entry);
    if (holding != Holding.WHOLE) {
      unsettled.add(entry.id);
      if (entry.hasEnded() && holding != Holding.SAVING) {
        Placement placement = Placement.of(context, entry, holding);
        noteTargets(entry, placement.unconfirmed(), List.of());
        noteIfLast(entry, placement);
      }
      if (!custody.isSaving(entry) && mayRetry(entry)) {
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
      entry.wasCopied = false;
      entry.listers.clear();
      long everyMs = entry.hasEnded() || serves ? REFRESH_MS : BYSTANDER_REFRESH_MS;
      entry.refreshMs = nowMs + everyMs / 2 + context.env().random().nextLong(everyMs);
    }
    Placement placement = Placement.of(context, entry, holding);
    if (serves && tenure != null) {
      // The committee's own roll call finds a keeper that lacks the record.
      placement = placement.without(tenure.chain().committee().peers());
    }
    List<PeerId> listers = unconfirmedListers(entry, serves);
    noteTargets(entry, placement.unconfirmed(), listers);
    noteIfLast(entry, placement);
    if (placement.unconfirmed().isEmpty() && listers.isEmpty()) {
      entry.retries = 0;
      int enough = entry.hasEnded() ? entry.copies : context.survivors();
      if (mayForget
          && !placement.belongsHere()
          && entry.nextToken.isEmpty()
          && !custody.standsIn(entry.id)
          && placement.confirmed().size() >= enough) {
        custody.forget(entry);
      }
      return;
    }
    unsettled.add(entry.id);
    if (mayRetry(entry)) {
      offer(offers, placement.unconfirmed(), exchange.recordItem(entry));
      offer(offers, listers, Exchange.listingItem(entry));
    }
  }

  /** A result that has just come is unconfirmed too, but that is no cause for alarm. */
  private void noteIfLast(Entry entry, Placement placement) {
    entry.wasCopied |= entry.hasEnded() && !placement.confirmed().isEmpty();
    entry.isLastCopy =
        entry.hasEnded()
            && entry.durable
            && placement.confirmed().isEmpty()
            && (entry.isLastCopy
                || entry.wasCopied
                || placement.awaited(entry).isEmpty()
                || (stale.contains(entry.id) && !isCharterNew()));
  }

  /** Tries again for what this copy lacks. The others hear of a failure, and stop counting it. */
  private void complete(Entry entry, Holding holding, Map<PeerId, List<Item>> offers) {
    if (entry.hasEnded() && holding != Holding.SAVING) {
      Placement placement = Placement.of(context, entry, holding);
      // Even without its blobs, a result is worth passing on.
      offer(offers, placement.unconfirmed(), exchange.recordItem(entry));
      offer(offers, placement.confirmed(), exchange.recordItem(entry));
      offer(offers, unconfirmedListers(entry, false), Exchange.listingItem(entry));
    }
    if (entry.durable) {
      custody.fetchBlobs(entry, context.self());
    } else {
      custody.persist(entry, context.self());
    }
  }

  private List<PeerId> unconfirmedListers(Entry entry, boolean serves) {
    List<PeerId> listers =
        entry.hasEnded() || serves ? context.listHolders(entry.owner) : List.of();
    entry.listers.dropStale(context.members());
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
    return keepers.stream().filter(context.members()::isAlive).count() < committee.shape().quorum()
        || (promised
            && keepers.stream().anyMatch(keeper -> entry.holders.of(keeper) != Holding.SAVING));
  }

  /** Tries get rarer for a peer that cannot take a copy. That must not hold up one that can. */
  private void noteTargets(Entry entry, List<PeerId> holders, List<PeerId> listers) {
    long targets =
        Stream.concat(holders.stream(), listers.stream())
            .mapToLong(peer -> peer.hashCode() + context.members().incarnation(peer))
            .sum();
    if (targets != entry.targets && entry.retries > 0) {
      entry.retries = 0;
      entry.retryMs = Math.min(entry.retryMs, context.nowMs() + SWEEP_MS / 2);
    }
    entry.targets = targets;
  }

  private boolean mayRetry(Entry entry) {
    if (context.nowMs() < entry.retryMs) {
      return false;
    }
    int doublings = Math.min(entry.retries++, MAX_RETRY_DOUBLINGS);
    entry.retryMs = context.nowMs() + ((SWEEP_MS / 2) << doublings);
    return true;
  }

  static void offer(Map<PeerId, List<Item>> offers, List<PeerId> targets, Item item) {
    targets.forEach(target -> offers.computeIfAbsent(target, _ -> new ArrayList<>()).add(item));
  }
}
