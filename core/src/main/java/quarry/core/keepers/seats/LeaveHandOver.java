package quarry.core.keepers.seats;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import quarry.core.identity.PeerId;
import quarry.core.keepers.consensus.CommitteeSeat;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.Committee;
import quarry.core.keepers.storage.Entry;
import quarry.core.keepers.storage.InputShares;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.keepers.storage.RecordPlacement;
import quarry.core.keepers.storage.RecordStore;
import quarry.core.keepers.storage.ValuePins;
import quarry.model.Hash;
import quarry.wire.KeepersMessage.Holding;
import quarry.wire.KeepersMessage.Item;

/**
 * What follows a {@link Departure} if the disk is to be erased: each result must be with peers that
 * stay. One that confirms a copy and then leaves too will pass it on in its turn.
 */
public final class LeaveHandOver {
  private static final long POLL_MS = 200;
  private static final int MAX_OPEN = 256;

  /** How long to wait for one more job to be passed on, besides the time to copy. */
  private static final long PATIENCE_MS = 20_000;

  private static final long COPIED_BYTES_PER_MS = 1 << 10;

  private final KeeperContext keeperContext;
  private final RecordStore recordStore;
  private final ValuePins valuePins;
  private final SeatManager seatManager;
  private final AntiEntropy antiEntropy;
  private final IntConsumer done;
  private final Deque<Hash> waiting = new ArrayDeque<>();

  /** With their ranks, since a hand-over is progress too. */
  private final Map<Hash, Integer> open = new LinkedHashMap<>();

  /** The rank at which each job was found to need this disk no more. */
  private final Map<Hash, Integer> passedOn = new HashMap<>();

  private long idleMs;

  /** Tells {@code done} how many jobs would be lost or stranded with this disk. */
  public LeaveHandOver(
      KeeperContext keeperContext,
      RecordStore recordStore,
      ValuePins valuePins,
      SeatManager seatManager,
      AntiEntropy antiEntropy,
      IntConsumer done) {
    this.keeperContext = keeperContext;
    this.recordStore = recordStore;
    this.valuePins = valuePins;
    this.seatManager = seatManager;
    this.antiEntropy = antiEntropy;
    this.done = done;
  }

  public void begin(Set<Hash> notHandedOver) {
    waiting.addAll(notHandedOver);
    takeStock(notHandedOver);
    poll();
  }

  /** A seat or an end may come at any time, so this is repeated until it finds nothing. */
  private void takeStock(Set<Hash> known) {
    recordStore.entries().values().stream()
        // A record past the first committee may be the only one of a hand-over.
        .filter(entry -> entry.rank > 1 || entry.isPromised() || seatManager.isSeated(entry.id))
        .filter(
            entry -> !known.contains(entry.id) && passedOn.getOrDefault(entry.id, 0) != entry.rank)
        .forEach(entry -> waiting.add(entry.id));
  }

  private void poll() {
    while (open.size() < MAX_OPEN && !waiting.isEmpty()) {
      Entry entry = recordStore.find(waiting.remove());
      if (entry != null) {
        // Those who confirmed it earlier may be leaving by now.
        entry.holders.clear();
        open.put(entry.id, entry.rank);
      }
    }
    Map<PeerId, List<Item>> offers = new LinkedHashMap<>();
    Map<Hash, Integer> before = Map.copyOf(open);
    for (Hash id : List.copyOf(open.keySet())) {
      if (isSafe(id, offers)) {
        open.remove(id);
        passedOn.put(id, recordStore.rank(id));
      }
    }
    open.replaceAll((id, _) -> recordStore.rank(id));
    idleMs = open.equals(before) ? idleMs + POLL_MS : 0;
    offers.forEach(antiEntropy::offer);
    if (open.isEmpty() && waiting.isEmpty()) {
      takeStock(Set.of());
    }
    int left = open.size() + waiting.size();
    // All are copied at once, so even the first may take as long as all of them.
    long copiedBytes = open.keySet().stream().mapToLong(this::bytesUnderWay).sum();
    if (left == 0 || idleMs > PATIENCE_MS + copiedBytes / COPIED_BYTES_PER_MS) {
      done.accept(left);
    } else {
      keeperContext.env().clock().after(POLL_MS, this::poll);
    }
  }

  /** None if there is nobody who might be copying the job. */
  private long bytesUnderWay(Hash id) {
    Entry entry = requireNonNull(recordStore.find(id));
    CommitteeSeat tenure = seatManager.tenure(id);
    boolean awaited =
        tenure != null
            ? tenure.hasHeirs()
            : RecordPlacement.afterLeaving(keeperContext, entry, seatManager.holding(entry))
                .mayBeCopying(entry);
    long bytes = Math.max(entry.bytes, tenure == null ? 0 : tenure.chain().job().inputBytes());
    return awaited ? bytes + ValuePins.bytesOf(valuePins.keptFor(id)) : 0;
  }

  private boolean isSafe(Hash id, Map<PeerId, List<Item>> offers) {
    Entry entry = recordStore.find(id);
    if (entry == null || (entry.hasEnded() && recordStore.hasOutlivedRetention(entry))) {
      return true;
    }
    if (seatManager.isSeated(id)) {
      CommitteeSeat tenure = seatManager.tenure(id);
      return tenure != null
          && (seatManager.isNeedless(tenure) || (!tenure.hasHeirs() && tenure.hasVoteToSpare()));
    }
    Holding own = seatManager.holding(entry);
    RecordPlacement recordPlacement = RecordPlacement.afterLeaving(keeperContext, entry, own);
    ReplicaRepair.offer(offers, recordPlacement.unconfirmed(), antiEntropy.recordItem(entry));
    if (entry.isPromised() && !canDoWithoutHeirs(entry, recordPlacement)) {
      return false;
    }
    // One that has dropped a later record will not take this one, and does not need it.
    long copies =
        recordPlacement.confirmed().size()
            + recordPlacement.unconfirmed().stream().filter(entry.superseders::contains).count();
    return copies >= keeperContext.survivors()
        || (copies > 0 && entry.superseders.containsAll(recordPlacement.awaited(entry)))
        || (copies > 0
            && entry.hasEnded()
            && !recordPlacement.mayBeCopying(entry)
            && oneHasAllInputs(entry, recordPlacement.confirmed()));
  }

  /** Of large inputs, the job's last keepers have only their shares. */
  private boolean oneHasAllInputs(Entry entry, List<PeerId> holders) {
    Chain chain = Chain.verify(recordStore.record(entry), keeperContext.signatures());
    return holders.stream()
        .anyMatch(holder ->
            chain.job().inputBytes() <= InputShares.MAX_ENDED_BYTES
                || chain.committee().seatOf(holder) < 0);
  }

  /** A receipt cannot be taken back, so any successor that it is used for must outlive its loss. */
  private static boolean canDoWithoutHeirs(Entry entry, RecordPlacement recordPlacement) {
    Committee committee = requireNonNull(entry.chain).committee();
    long staying =
        recordPlacement.confirmed().stream().filter(it -> committee.seatOf(it) >= 0).count();
    return staying > committee.shape().quorum() || staying == committee.voters();
  }
}
