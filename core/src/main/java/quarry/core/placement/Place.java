package quarry.core.placement;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.core.cores.LastTries;
import quarry.core.cores.QueuedStep;
import quarry.core.cores.TroubledTasks;
import quarry.core.facts.Certified;
import quarry.core.facts.FactStore;
import quarry.core.graph.Node;
import quarry.core.graph.TaskGraph;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Timings;
import quarry.core.payloads.Payloads;
import quarry.core.tiles.Tiling;
import quarry.wire.Graph;
import quarry.wire.LoanMessage;
import quarry.wire.Origin;
import quarry.wire.Outcome;
import quarry.wire.Progress;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Vertex;

/**
 * Where one node's task is, from when it is ready until there is sound evidence of what it comes
 * to. It always has a next event: a core, a holder's deadline, the end of a reading, or a timer.
 */
final class Place implements QueuedStep.Errand {
  enum State {
    /** Between two others, within one event. */
    NOWHERE,
    /** In the run queue, on offer, or both. */
    READY,
    FETCHING,
    RUNNING,
    LENT,
    /** Its homes and earlier holders are being asked what they have. */
    READING,
    /** It waits for a timer. */
    ASIDE
  }

  private static final long NEVER = Long.MIN_VALUE;

  /** Machines with more memory have this long to take a task that kills workers. */
  private static final long LAST_TRY_MS = 360_000;

  final Node node;
  final long serial;
  final Retries retries = new Retries();
  final WaitTimes waiting = new WaitTimes();
  final PlaceLoans loans;
  State state = State.NOWHERE;
  long sinceMs;
  @Nullable QueuedStep queuedStep;

  /** Where an earlier host cut its step. What lies below is known here, so it must run here. */
  @Nullable ByteString cut;

  /** Its loans that were lost. While there are any, its homes have not been read. */
  List<LoanMessage.Ticket> unread = List.of();

  /** Of its void fact, whose parts each of its holders is to take up. */
  @Nullable Origin origin;

  /** Other peers could not get its payloads, or have got nowhere with it. */
  boolean staysHere;

  /** How often nobody served its payloads. */
  int losses;

  /**
   * The node whose place in the run queue it has: its own, unless {@link AnyTimeSlices} spawned it.
   */
  Node queuedAs;

  /** How many steps {@link AnyTimeSlices} has given it. */
  int trials;

  /** Whether it was queued behind its root's other tasks, as one that may never be needed. */
  boolean isQueuedLast;

  /** When {@link TaskOrder} first found it to be the leftmost task of its root. */
  long leftmostSinceMs = Long.MAX_VALUE;

  /** For how long others had it before it came here. */
  long inheritedMs;

  /** See {@link NeededTaskPriority}. */
  boolean overtakes;

  /** Ends its side loans. */
  Runnable whenWithdrawn = () -> {};

  private final Placement placement;
  final JobContext jobContext;
  private Clock.@Nullable Timer timer;

  /** Of a range that is to be split here: the cut that does no more. */
  private @Nullable ByteString split;

  /** Once it has failed here, it is only on offer until then. */
  private long othersFirstUntilMs = NEVER;

  /** Whether faster peers' pledged cores have had their chance to take it, before this one's. */
  private boolean wasOutrun;

  /** It stays with its inputs until then. Set when it is first ready. */
  private long keptUntilMs = NEVER;

  Place(Placement placement, Node node, long serial) {
    this.placement = placement;
    this.node = node;
    this.serial = serial;
    queuedAs = node;
    jobContext = placement.jobContext;
    sinceMs = jobContext.nowMs();
    loans = new PlaceLoans(placement, this);
  }

  /** Settles it by what is known, leaves it with its holder, or makes it ready. */
  void find() {
    Outcome expected = jobContext.store().expectedOf(node.id());
    if (expected != null) {
      placement.graph.expect(node, expected);
    }
    if (isToBeUnfolded()) {
      // With no ticket it only has the task read, here or by a thief.
      var own = LoanMessage.Ticket.newBuilder().setHolder(jobContext.env().self().peer().bytes());
      unread = unread.isEmpty() ? List.of(own.build()) : unread;

      makeReady();
      return;
    } else if (placement.recovery.unite(node)) {
      return;
    }
    FactStore.Known known =
        node.kind() == Vertex.Kind.CHECK ? null : jobContext.store().take(node.id());
    if (known == null || !use(known)) {
      makeReady();
    }
  }

  /** A holder that it is left to does that. */
  private boolean isToBeUnfolded() {
    Origin next = node.kind() == Vertex.Kind.CHECK ? null : jobContext.store().originOf(node.id());
    if (next == null) {
      return false;
    }
    origin = next;
    FactStore.Known known = Objects.requireNonNull(jobContext.store().peek(node.id()));
    // What lies below its graph is known here.
    staysHere |= next.getIsOfGraph() || known.fact() != null || known.cut() != null;
    return known.holders().isEmpty() || node.isRoot();
  }

  /** Says whether that has given it a place, or a result. */
  boolean use(FactStore.Known known) {
    Certified fact = known.fact();
    FactStore.Trouble trouble = known.trouble();
    node.recallPath(fact != null);
    // A root never waits for another holder of itself, so holders cannot wait in a ring.
    if (!known.hasOutcome() && !node.isRoot() && loans.adopt(known.holders())) {
      loans.hintedCut = Objects.requireNonNullElse(known.cut(), loans.hintedCut);
      return true;
    } else if (fact != null && !hasRoomFor(fact.fact().getGraph())) {
      jobContext.store().add(fact, 0);
      retries.note(WaitReasons.NO_ROOM_FOR_GRAPH);
      setAside(Timings.NO_ROOM_MS);
      return true;
    } else if (fact != null) {
      placement.graph.accept(node, fact);
      return true;
    } else if (trouble != null && !node.isRoot() && !retries.any()) {
      // The time already waited counts, because hand-overs can come more often than tries.
      jobContext
          .services()
          .scheduler()
          .troubled()
          .note(node.id(), jobContext.nowMs() - trouble.firstMs());
      setAside(retries.failedBefore(trouble.reason()) - (jobContext.nowMs() - trouble.sinceMs()));
      sinceMs = trouble.sinceMs();
      return true;
    }
    cut = known.cut() == null ? cut : known.cut();
    return false;
  }

  private boolean hasRoomFor(Graph graph) {
    return graph.getVerticesCount() == 0
        || jobContext
            .services()
            .scheduler()
            .hasRoomForGraph(jobContext.jobQueue(), TaskGraph.bytesToOpen(graph));
  }

  void makeReady() {
    become(State.READY);
    if (!node.root().runs(node) || (node.isHeldBack() && unread.isEmpty())) {
      return;
    }
    split =
        cut == null && unread.isEmpty() && !retries.any() ? placement.dealer.splitting(node) : null;
    if (split != null && Tiling.in(split) != null) {
      placement.dealer.awaitTilesOf(this);
    }
    if (keptUntilMs == NEVER) {
      keptUntilMs = jobContext.nowMs() + Locality.keptMs(this);
    }
    boolean movable = isMovable();
    if (movable) {
      placement.shelf.addReady(this, node.isSpeculative());
    }
    if (!unread.isEmpty()) {
      placement.recovery.readSoon(this);
    } else if (movable && jobContext.nowMs() < othersFirstUntilMs) {
      timer =
          jobContext.env().clock().after(othersFirstUntilMs - jobContext.nowMs(), this::makeReady);
    } else if (movable && !wasOutrun && jobContext.services().isOutrun().test(jobContext.job())) {
      wasOutrun = true;
      timer = jobContext.env().clock().after(1, this::makeReady);
    } else if (!movable || !node.isSpeculative() || placement.trials.has(this)) {
      if (keptMs() > 0) {
        timer = jobContext.env().clock().after(keptMs(), this::makeReady);
      }
      boolean isJoin =
          node.kind() != Vertex.Kind.SPAWN && !node.task().getTile() && !node.isInTile();
      boolean isOwed = overtakes || placement.taskOrder.owes(this) || placement.trials.has(this);
      // A loop whose every step was urgent would never give up its core.
      boolean isUrgent = ((isJoin || !movable) && queuedAs == node && !node.isLink()) || isOwed;
      queuedStep =
          new QueuedStep(
              jobContext.jobQueue(),
              isUrgent ? QueuedStep.Kind.URGENT : QueuedStep.Kind.ORDINARY,
              isOwed ? -1 : isUrgent ? 0 : TaskOrder.orderOf(this),
              split != null || (isJoin && !jobContext.times().hasHeavyJoins()) ? 0 : Long.MAX_VALUE,
              node.task().getPayloadsList(),
              this);
      jobContext.services().scheduler().queue(queuedStep);
    }
  }

  boolean isQueued() {
    return state == State.READY && queuedStep != null;
  }

  /** A tail would leave this peer nothing but a loan to renew, round after round. */
  @Override
  public boolean isMovable() {
    if (node.isRoot()
        || node.kind() == Vertex.Kind.CHECK
        || cut != null
        || split != null
        || staysHere) {
      return false;
    }
    return retries.any()
        || !unread.isEmpty()
        || (!node.isTail()
            && keptMs() <= 0
            && (node.kind() == Vertex.Kind.SPAWN
                || node.task().getTile()
                || jobContext.times().hasHeavyJoins()));
  }

  private long keptMs() {
    return Math.max(keptInTileMs(), keptUntilMs == NEVER ? 0 : keptUntilMs - jobContext.nowMs());
  }

  /** For how much longer it stays with the other tasks of its tile. */
  long keptInTileMs() {
    return node.isInTile()
        ? Objects.requireNonNull(node.parent()).openedMs()
            + Tiler.WHOLE_TILE_MS
            - jobContext.nowMs()
        : 0;
  }

  @Override
  public boolean isAwaited() {
    return node.isRoot() || keptInTileMs() > 0;
  }

  @Override
  public boolean overtakes() {
    return overtakes || placement.trials.has(this);
  }

  @Override
  public boolean mayStart() {
    return !node.task().getTile() || !placement.isOpeningTile();
  }

  /** A root's backup is its lender's to make. */
  boolean isMovableOnceRunning() {
    return !node.isRoot() && node.kind() != Vertex.Kind.CHECK;
  }

  /**
   * A backup, or a task that gave trouble or bounces, goes to an owner who has not had it lately.
   */
  boolean mayLend(PeerId thief) {
    return (state == State.READY && !retries.any() && !loans.isBouncing()) || !loans.refuses(thief);
  }

  void lend(PeerId thief) {
    if (state != State.RUNNING) {
      become(State.LENT);
    }
    loans.lend(thief, unread);
    unread = List.of();
  }

  /** Gives up its holders, or its wait after their trouble, and runs it here. */
  void takeBack() {
    staysHere = true;
    if (state == State.ASIDE) {
      makeReady();
    } else {
      loans.lending().takeBack();
    }
  }

  /** Of a tile: whether that peer is still running all of it. */
  boolean isWholeAt(PeerId peer) {
    return state == State.LENT
        && node.outcome() == null
        && jobContext.nowMs() - sinceMs < Tiler.WHOLE_TILE_MS
        && loans.lending().isHeldBy(peer);
  }

  boolean isLentAhead() {
    return state == State.LENT && node.outcome() == null && node.isSpeculative();
  }

  /** Holds a task that this machine could not finish. */
  void troubled(String reason) {
    long delayMs = failed(reason);
    othersFirstUntilMs = jobContext.nowMs() + delayMs + Timings.OTHERS_FIRST_MS;
    hold(delayMs, LoanMessage.GiveBack.newBuilder());
  }

  /** Peers that can do nothing are always idle, and would get every try. So one is made here. */
  void holderTroubled(String reason) {
    long delayMs = failed(reason);
    hold(delayMs, LoanMessage.GiveBack.newBuilder());
    if (delayMs > 0 && state == State.ASIDE && othersFirstUntilMs == NEVER) {
      takeBack();
    }
  }

  /**
   * Its step has killed a worker here. Says whether it now has its {@linkplain LastTries last try}.
   */
  boolean tryLast(String reason) {
    if (Math.max(inheritedMs, troubledMs()) < LAST_TRY_MS) {
      return false;
    }
    jobContext.services().scheduler().troubled().note(node.id(), LAST_TRY_MS);
    retries.note(reason);
    placement.graph.wantInputs(node);
    cut = LastTries.cutAfter(reason);
    makeReady();
    return true;
  }

  /** Gives the time to wait, which ends when the last try is due. */
  private long failed(String reason) {
    long delayMs = retries.failed(reason);
    jobContext.services().scheduler().troubled().note(node.id(), troubledMs());
    long leftMs = LAST_TRY_MS - troubledMs();
    if (leftMs <= delayMs && !node.isRoot()) {
      // Only then is its next holder told its age.
      loans.lending().setHasHistory(true);
    }
    return leftMs > 0 ? Math.min(delayMs, leftMs) : delayMs;
  }

  /** On full cores it may be ready for minutes, until its next try. */
  boolean awaitsRetry() {
    boolean isQueued = state == State.READY && cut == null && unread.isEmpty();
    return retries.any()
        && (state == State.ASIDE || (isQueued && troubledMs() >= Timings.FIRST_RETRY_MS));
  }

  /** The next host counts the time until its last try from then. */
  long firstTroubleMs() {
    return Math.min(sinceMs, jobContext.nowMs() - troubledMs());
  }

  /** A parent's step may have died of this task, which it ran inline. */
  private long troubledMs() {
    TroubledTasks troubled = jobContext.services().scheduler().troubled();
    Node parent = node.parent();
    return Math.max(troubled.ageMs(node.id()), parent == null ? 0 : troubled.ageMs(parent.id()));
  }

  /** A peer could not store what it needs. That cost no core, so the next try need not wait. */
  void lackedRoom(String reason, boolean here) {
    retries.missed(reason);
    staysHere = false;
    if (here) {
      cut = null;
      othersFirstUntilMs = jobContext.nowMs() + Timings.NO_ROOM_MS;
    }
    hold(
        isMovable() ? 0 : Timings.NO_ROOM_MS,
        LoanMessage.GiveBack.newBuilder().setLacksPayloads(true));
  }

  private void hold(long delayMs, LoanMessage.GiveBack.Builder back) {
    // The fault may lie with this machine, or with a hint or a cut that it was only told.
    staysHere = false;
    if (delayMs > 0) {
      cut = null;
      placement.graph.wantInputs(node);
    }
    jobContext
        .env()
        .monitor()
        .event("work_troubles", "task " + node.id() + ": " + retries.reason());
    if (node.isRoot() && node.parent() == null) {
      become(State.NOWHERE);
      placement.giveUp(node, back.setTrouble(retries.reason()));
    } else if (loans.isEmpty()) {
      setAside(delayMs);
    } else {
      become(State.LENT);
    }
  }

  void setAside(long delayMs) {
    become(State.ASIDE);
    timer = jobContext.env().clock().after(Math.max(0, delayMs), this::find);
  }

  /** Leaves the present state, and notes the time that it took. */
  void become(State next) {
    long tookMs = jobContext.nowMs() - sinceMs;
    waiting.add(state, tookMs);
    state = next;
    sinceMs += tookMs;
    placement.shelf.remove(this);
    jobContext.jobQueue().changed();
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    if (queuedStep != null && next != State.FETCHING && next != State.RUNNING) {
      jobContext.services().scheduler().cancel(queuedStep);
      queuedStep = null;
    }
    placement.setRunning(this, next == State.RUNNING);
  }

  @Override
  public void fetching() {
    become(State.FETCHING);
  }

  @Override
  public void fetched(Payloads.Fetched fetched) {
    node.root().add(Progress.newBuilder().setBytesMoved(fetched.bytes()), jobContext.nowMs());
    if (!fetched.missing().isEmpty()) {
      placement.recovery.lacks(this, fetched.missing());
    }
  }

  @Override
  public StepOrder start() {
    become(State.RUNNING);
    placement.taskOrder.started(this);
    if (node.kind() == Vertex.Kind.THEN && !node.isTail() && !jobContext.times().hasHeavyJoins()) {
      long heavyMs = StepTimes.HEAVY_JOIN_MS;
      timer = jobContext.env().clock().after(heavyMs, () -> placement.timed(node, 1000 * heavyMs));
    }
    // A proof that needs any of a step needs all of it, so the steps of a search stay short.
    int stretch = node.isWanted() ? jobContext.jobQueue().pace().stretch() : 1;
    StepOrder.Builder order = StepOrder.newBuilder().setTask(node.task()).setStretch(stretch);
    order.setHost(jobContext.env().self().peer().bytes()).setWary(hasGivenTrouble());
    order.setServed(served()).setPredecessor(node.root().predecessor());
    ByteString at = cut == null ? split : cut;
    return (at == null ? order.setEager(placement.wantsTasks(node)) : order.setCut(at)).build();
  }

  /** Here or, by its lender's word, elsewhere. The loss of a holder is no trouble of the task's. */
  boolean hasGivenTrouble() {
    return retries.any() || (node.isRoot() && node.root().isTroubled());
  }

  /** The peer whom it serves, if it is a seat. */
  ByteString served() {
    ByteString above = node.root().servedPeer();
    return above.isEmpty() && node.task().getSeat()
        ? jobContext.env().self().peer().bytes()
        : above;
  }

  @Override
  public void done(StepReport report) {
    become(State.NOWHERE);
    placement.stepped(this, report);
    placement.dealer.stepped(this);
  }
}
