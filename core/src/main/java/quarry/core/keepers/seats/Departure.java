package quarry.core.keepers.seats;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import quarry.core.identity.PeerId;
import quarry.core.keepers.storage.Entry;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.keepers.storage.RecordPlacement;
import quarry.core.keepers.storage.RecordStore;
import quarry.model.Hash;
import quarry.wire.KeepersMessage.Holding;
import quarry.wire.KeepersMessage.Item;

/**
 * A keeper's wait before it goes. All who saw a decision may be going too, so a job is handed over
 * only when peers that stay say that they have it.
 */
public final class Departure {
  public static final String NOT_HANDED_OVER = "keepers_not_handed_over";

  private static final long POLL_MS = 50;
  private static final long SHORTEST_WAIT_MS = 3_000;
  private static final long LONGEST_WAIT_MS = 15_000;
  private static final long MS_PER_JOB = 20;
  private static final long COPIED_BYTES_PER_MS = 2 << 10;
  private static final int POLLS_PER_OFFER = 3;

  private final KeeperContext keeperContext;
  private final RecordStore recordStore;
  private final SeatManager seatManager;
  private final AntiEntropy antiEntropy;
  private final Consumer<Set<Hash>> done;
  private final Set<Hash> jobs = new LinkedHashSet<>();
  private final Set<Entry> offered = new HashSet<>();
  private int polls;
  private long patienceMs;

  /** Gives {@code done} the jobs that it could not hand over in time. */
  public Departure(
      KeeperContext keeperContext,
      RecordStore recordStore,
      SeatManager seatManager,
      AntiEntropy antiEntropy,
      Consumer<Set<Hash>> done) {
    this.keeperContext = keeperContext;
    this.recordStore = recordStore;
    this.seatManager = seatManager;
    this.antiEntropy = antiEntropy;
    this.done = done;
  }

  public void poll() {
    jobs.addAll(seatManager.seatedJobs());
    Map<PeerId, List<Item>> offers = new LinkedHashMap<>();
    jobs.removeIf(id -> isHandedOver(id, offers));
    offers.forEach(antiEntropy::offer);
    patienceMs = Math.max(patienceMs, neededMs());
    if (!jobs.isEmpty() && ++polls * POLL_MS > patienceMs) {
      keeperContext.env().monitor().event(NOT_HANDED_OVER, "jobs: " + jobs.size());
      done.accept(jobs);
    } else {
      // This peer may be the first to see a decision. Its own last votes must still get out.
      keeperContext
          .env()
          .clock()
          .after(POLL_MS, jobs.isEmpty() ? () -> done.accept(jobs) : this::poll);
    }
  }

  /** Heirs must copy each job's code and inputs, on a grid that is large enough to have any. */
  private long neededMs() {
    long copyingMs =
        jobs.stream()
            .map(recordStore::find)
            .filter(entry -> entry != null && entry.copies < keeperContext.members().size())
            .mapToLong(entry -> MS_PER_JOB + entry.bytes / COPIED_BYTES_PER_MS)
            .sum();
    return Math.min(LONGEST_WAIT_MS, SHORTEST_WAIT_MS + copyingMs);
  }

  private boolean isHandedOver(Hash id, Map<PeerId, List<Item>> offers) {
    Entry entry = recordStore.find(id);
    if (entry == null) {
      return true;
    }
    if (seatManager.isSeated(id)) {
      // Its roll call tells the others of each committee that it sits in.
      return false;
    }
    RecordPlacement recordPlacement = RecordPlacement.of(keeperContext, entry, Holding.NO_BLOBS);
    List<PeerId> awaited = recordPlacement.awaited(entry);
    if (offered.add(entry) || polls % POLLS_PER_OFFER == 0) {
      ReplicaRepair.offer(offers, awaited, antiEntropy.recordItem(entry));
    }
    return awaited.isEmpty() || recordPlacement.confirmed().size() >= keeperContext.survivors();
  }
}
