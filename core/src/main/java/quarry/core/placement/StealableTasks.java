package quarry.core.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.cores.JobQueue;
import quarry.core.graph.Root;
import quarry.core.graph.Search;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.loans.BackupDeadline;
import quarry.core.loans.Loan;
import quarry.wire.Vertex;

/** The places whose tasks are on offer, in the order in which thieves get them. */
final class StealableTasks implements Offering {
  /**
   * The shallowest task is most likely the largest, and the rightmost is wanted here last. Of the
   * waiting tasks that have fired, the oldest holds up the most.
   */
  private static final Comparator<Place> SHALLOW_FIRST =
      Comparator.<Place>comparingInt(place -> place.node.task().getDepth())
          .thenComparingLong(
              place -> place.node.kind() == Vertex.Kind.SPAWN ? -place.serial : place.serial);

  /** Tasks far to the right of a leftmost answer are seldom needed. Only idle cores get more. */
  private static final int MAX_LENT_AHEAD = 8;

  private static final int MAX_TILE_HOLDERS = 256;
  private static final int MAX_LISTED = 256;

  private final Locality locality = new Locality();

  private final JobQueue jobQueue;
  private final Search search;
  private final BooleanSupplier isBusy;
  private final TreeSet<Place> ready = new TreeSet<>(SHALLOW_FIRST);
  private final TreeSet<Place> speculative = new TreeSet<>(SHALLOW_FIRST);
  private final Set<Place> late = new LinkedHashSet<>();
  private final Set<Place> overdue = new LinkedHashSet<>();

  /** Those of the overdue that are not to wait for the job's other work here. */
  private final Set<Place> pressing = new LinkedHashSet<>();

  /** Those of the speculative that are seats. */
  private final Set<Place> seats = new LinkedHashSet<>(0);

  /** Seats that are overdue. Nothing waits for them, and a new holder would start cold. */
  private final Set<Place> oldSeats = new LinkedHashSet<>(0);

  private final List<Place> lentAhead = new ArrayList<>(0);

  private boolean isClosed;

  /** The last tile that each peer was lent. One has tasks for all of a peer's cores. */
  private final Map<PeerId, Place> tiles = new Lru<>(MAX_TILE_HOLDERS);

  /** While the job {@code isBusy} here, it is not yet waiting for a late task. */
  StealableTasks(JobQueue jobQueue, Search search, BooleanSupplier isBusy) {
    this.isBusy = isBusy;
    this.jobQueue = jobQueue;
    this.search = search;
  }

  /** While it is closed, thieves get no task that is merely ready. */
  void setClosed(boolean closed) {
    isClosed = closed;
  }

  void addReady(Place place, boolean isSpeculative) {
    (isSpeculative ? speculative : ready).add(place);
    if (isSpeculative && place.node.task().getSeat()) {
      seats.add(place);
    }
  }

  void setDue(Place place, BackupDeadline.Due due) {
    int before = dueMarks(place);
    markDue(place, due);
    if (dueMarks(place) != before) {
      jobQueue.changed();
    }
  }

  private int dueMarks(Place place) {
    return (late.contains(place) ? 1 : 0)
        + (overdue.contains(place) || oldSeats.contains(place) ? 2 : 0)
        + (pressing.contains(place) ? 4 : 0);
  }

  private void markDue(Place place, BackupDeadline.Due due) {
    late.remove(place);
    overdue.remove(place);
    pressing.remove(place);
    oldSeats.remove(place);
    if (place.node.task().getSeat()) {
      if (due == BackupDeadline.Due.ANY_CORE) {
        oldSeats.add(place);
      }
      return;
    }
    switch (due) {
      case AN_IDLE_CORE -> late.add(place);
      case ANY_CORE -> {
        overdue.add(place);
        // An honest subtree is often overdue, and each hand-over repeats a few of its steps.
        if (place.loans.all().stream().noneMatch(Loan::hasSpawned) && place.loans.isPressing()) {
          pressing.add(place);
        }
      }
      case NOTHING -> {}
    }
  }

  void remove(Place place) {
    ready.remove(place);
    speculative.remove(place);
    seats.remove(place);
    markDue(place, BackupDeadline.Due.NOTHING);
  }

  int speculativeCount() {
    return speculative.size();
  }

  int ready() {
    return ready.size();
  }

  /** The first of the ready tasks that a thief may have. */
  List<Place> onOffer() {
    return isClosed ? List.of() : ready.stream().limit(MAX_LISTED).toList();
  }

  List<Place> speculative() {
    return List.copyOf(speculativeOnOffer());
  }

  @Nullable Place firstOverdue() {
    return urgent().isEmpty() ? null : urgent().iterator().next();
  }

  @Override
  public JobQueue jobQueue() {
    return jobQueue;
  }

  @Override
  public int tasks() {
    return (isClosed ? 0 : ready.size()) + urgent().size();
  }

  @Override
  public int backups() {
    return late.size() + overdue.size() - urgent().size() + speculative.size() + oldSeats.size();
  }

  @Override
  public int seats() {
    return seats.size();
  }

  @Override
  public int unheld() {
    return (isClosed ? 0 : ready.size()) + speculativeOnOffer().size();
  }

  @Override
  public boolean lend(Identity thief, boolean orBackup) {
    return lendNeeded(thief, orBackup)
        || (orBackup && (lendFrom(speculativeOnOffer(), thief) || lendFrom(oldSeats, thief)));
  }

  /**
   * Such a core gets the smallest speculative task. Its holder takes the parts of one for needed
   * work, so a large one would keep the job's share from the tasks that may make it needless.
   */
  @Override
  public boolean lendToBusyCore(Identity thief) {
    lentAhead.removeIf(place -> !place.isLentAhead());
    return lendNeeded(thief, true)
        || (lentAhead.size() < MAX_LENT_AHEAD && lendFrom(speculative.descendingSet(), thief));
  }

  /**
   * A leftmost search lends its nearest tasks, of which each may fill only one core, as a seat
   * does.
   */
  @Override
  public boolean lendToFurtherCore(Identity thief) {
    return lend(thief, false)
        || lendFrom(search.isLeftToRight() ? speculativeOnOffer() : seats, thief);
  }

  boolean offersUnder(Root root) {
    return !isClosed && ready.stream().anyMatch(place -> place.node.root() == root);
  }

  private boolean lendNeeded(Identity thief, boolean orBackup) {
    return (!isClosed && lendFrom(ready, thief))
        || lendFrom(orBackup ? overdue : urgent(), thief)
        || (orBackup && lendFrom(late, thief));
  }

  private Set<Place> urgent() {
    return overdue.isEmpty() || isBusy.getAsBoolean() ? pressing : overdue;
  }

  private Set<Place> speculativeOnOffer() {
    return search.isLeftToRight() ? speculative.descendingSet() : speculative;
  }

  private boolean hasTile(PeerId peer) {
    Place last = tiles.get(peer);
    return last != null && last.isWholeAt(peer);
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean lendFrom(Set<Place> places, Identity thief) {
    Place near = places == ready ? locality.bestFor(thief.peer(), places) : null;
    for (Place place : near == null ? places : Set.of(near)) {
      boolean isTile = place.node.task().getTile();
      if (isTile && hasTile(thief.peer())) {
        return false;
      } else if (place.mayLend(thief.peer())) {
        locality.lent(place, thief.peer());
        place.lend(thief.peer());
        if (isTile) {
          tiles.put(thief.peer(), place);
        }
        if (search.isLeftToRight() && place.isLentAhead()) {
          lentAhead.removeIf(it -> !it.isLentAhead());
          lentAhead.add(place);
        }
        return true;
      }
    }
    return false;
  }
}
