package quarry.core.placement;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import quarry.core.cores.Standoffs;
import quarry.core.facts.Certified;
import quarry.core.facts.Evidence;
import quarry.core.facts.Facts;
import quarry.core.facts.OwnEvidence;
import quarry.core.graph.Node;
import quarry.core.graph.Placer;
import quarry.core.graph.Root;
import quarry.core.graph.TaskGraph;
import quarry.core.homes.LedgerWriter;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Timings;
import quarry.core.loans.BackupDeadline;
import quarry.core.loans.Loan;
import quarry.model.Hash;
import quarry.wire.Fact;
import quarry.wire.LoanMessage;
import quarry.wire.Outcome;
import quarry.wire.Progress;
import quarry.wire.StepReport;
import quarry.wire.Vertex;

/** Gives each node of one job that needs a result a place, and keeps watch over it. */
public final class Placement implements Placer {
  /** Work may rest on a hint for this many times as long as the hint took to come. */
  private static final int ON_HINT_FACTOR = 4;

  /** While fewer tasks are on offer, so many more that the graph has deferred get a place. */
  private static final int WINDOW = 256;

  /** Of the results that wait for their joins, a ledger holds a few times as many. */
  private static final int BACKED_UP_NODES = 8192;

  private static final int MANY_CERTIFICATES = 200;

  /** Until cores have been idle for so long, an elder sibling may well end and need them. */
  private static final long SPECULATES_AFTER_MS = 300;

  /** Checks may still free memory within this time. */
  private static final long STANDOFF_MS = 60_000;

  final JobContext jobContext;
  final TaskGraph graph;
  final StealableTasks shelf;
  final Recovery recovery;
  final RivalTrees rivals;
  final Tiler tiler;
  final RangeDealer dealer;
  final TaskOrder taskOrder = new TaskOrder(this);
  final AnyTimeSlices trials = new AnyTimeSlices();
  final LoanStream stream = new LoanStream();
  final PeerCount presence = new PeerCount();
  private final NeededTaskPriority neededTaskPriority = new NeededTaskPriority(this);
  private final BiConsumer<Node, LoanMessage.GiveBack.Builder> giveUp;
  private final Map<Node, Place> places = new LinkedHashMap<>();
  private final Set<Place> running = new LinkedHashSet<>();
  private final long sinceMs;
  private @Nullable Recutter recutter;
  private boolean hasMadeOutcome;
  private long serial;
  private int newCertificates;
  private boolean widening;
  private long steppedMs;
  private boolean isSpeculationTimed;

  /** {@code giveUp} hears of a root that this machine cannot finish. */
  public Placement(
      JobContext jobContext,
      TaskGraph graph,
      BiConsumer<Node, LoanMessage.GiveBack.Builder> giveUp) {
    this.jobContext = jobContext;
    this.graph = graph;
    this.giveUp = giveUp;
    sinceMs = jobContext.nowMs();
    shelf = new StealableTasks(jobContext.jobQueue(), graph.search(), this::isBusy);
    recovery = new Recovery(this);
    rivals = new RivalTrees(jobContext);
    tiler = new Tiler(this);
    dealer = new RangeDealer(jobContext, tiler, shelf);
  }

  public Offering offering() {
    return shelf;
  }

  @Override
  public void place(Node node) {
    open(node).find();
  }

  /** Places a task that others have had. */
  public void resume(Node node, List<LoanMessage.Ticket> earlier, long ageMs) {
    Place place = open(node);
    place.inheritedMs = ageMs;
    place.become(Place.State.READING);
    recovery.read(node, earlier, ageMs);
  }

  /** The holders that are about to be taken over have worked on the other side of a split. */
  public void expectRivals() {
    rivals.begin();
  }

  /** Takes over other holders of a task that has a place here already. */
  public void merge(Node node, List<LoanMessage.Ticket> earlier, long ageMs) {
    if (!jobContext.services().readings().extend(node.id(), jobContext.store(), earlier)) {
      recovery.read(node, earlier, ageMs);
    }
  }

  @Override
  public void review(Node node) {
    Place place = places.get(node);
    if (place == null) {
      return;
    } else if (place.state == Place.State.READY) {
      place.makeReady();
    } else if (place.state == Place.State.LENT && place.loans.isEmpty()) {
      if (node.isWanted()) {
        graph.redo(node);
      }
    } else if (!place.loans.isEmpty() && !place.loans.isParked()) {
      place.loans.lending().press();
    }
  }

  @Override
  public void wanted(Node node) {
    Place place = places.get(node);
    if (place != null && place.state != Place.State.READY) {
      if (node.outcome() != null) {
        place.loans.lending().restart();
      }
      review(node);
    }
  }

  @Override
  public void withdraw(Node node, boolean handedOn) {
    if (recutter != null) {
      recutter.withdraw(node);
    }
    Place place = places.remove(node);
    if (place == null) {
      return;
    }
    if (place.queuedStep != null && node.isDropped()) {
      long micros = 1000 * place.queuedStep.ranMs(jobContext.nowMs());
      node.root()
          .add(
              Progress.newBuilder().setCpuMicros(micros).setCancelledCpuMicros(micros),
              jobContext.nowMs());
    }
    place.become(Place.State.NOWHERE);
    place.loans.close(handedOn);
    place.whenWithdrawn.run();
    recovery.forget(place);
  }

  @Override
  public void overtakeLoans(Node node) {
    Place place = places.get(node);
    if (place != null && !place.loans.isEmpty()) {
      place.loans.lending().overtakenBy(null);
    }
  }

  @Override
  public void hinted(Node node, Outcome outcome) {
    Place place = places.get(node);
    if (place != null && !place.loans.isEmpty()) {
      Loan loan = place.loans.all().getFirst();
      long lentMicros = 1000 * (1 + jobContext.nowMs() - loan.sinceMs());
      stream.hintedAfter(lentMicros / 1000);
      tiler.ended(node, outcome, Math.clamp(loan.progress().getCpuMicros(), 0, lentMicros));
    }
  }

  @Override
  public void certified(Node node, Certified outcome) {
    node.root().countCertificate();
    newCertificates += node.isRoot() ? 0 : 1;
    if (node.isStored()) {
      new LedgerWriter(
              jobContext.env(),
              jobContext.services().standing().members(),
              jobContext.job(),
              node.id())
          .end(outcome);
    }
  }

  @Override
  public void overturned(PeerId hinter) {
    jobContext.env().monitor().count("work_outcomes_revised", 1);
    jobContext.suspects().add(hinter, false);
  }

  /** Checkers could not repeat what was found here, so the node is done again. */
  public void unproven(Node node, String why) {
    graph.retract(node);
    open(node).troubled(why);
  }

  /** Does again whatever under the root rests on proven liars alone, or names lost bytes. */
  public void doubt(Root root) {
    recovery.doubt(root);
  }

  /** Whether enough have come for a shortcut, since it last said so. A tick may bring thousands. */
  public boolean takeManyCertificates() {
    boolean areMany = newCertificates >= MANY_CERTIFICATES;
    newCertificates = areMany ? 0 : newCertificates;
    return areMany;
  }

  /** Whether the job has anything to run here. */
  public boolean isBusy() {
    return !running.isEmpty() || jobContext.jobQueue().hasOwnTurns();
  }

  /** Whether a task under the root runs here, or is on offer. */
  boolean isBusyUnder(Root root) {
    return running.stream().anyMatch(place -> place.node.root() == root) || shelf.offersUnder(root);
  }

  /** Whether other peers are waiting for a task from here, and there is none. */
  public boolean isWaitedOn() {
    return jobContext.services().thievesWaiting().getAsInt() > shelf.ready();
  }

  /** The peers that have borrowed a task here, and have no outcome for it yet. */
  public List<PeerId> holdersAtWork() {
    return places.values().stream()
        .filter(place -> place.node.outcome() == null && !place.loans.isEmpty())
        .flatMap(place -> place.loans.lending().loans().stream().map(Loan::holder))
        .toList();
  }

  /** Names the peer that will adopt the loans under a root. */
  public void bequeath(Root root, PeerId successor) {
    for (Node node : root.nodes()) {
      Place place = node.root() == root ? places.get(node) : null;
      if (place != null && !place.loans.isEmpty()) {
        place.loans.lending().bequeathTo(successor);
      }
    }
  }

  /** The root has its outcome, and waits only for the certificates of its loans. */
  public void hurryCertificates(Root root) {
    for (Node node : root.nodes()) {
      Place place = places.get(node);
      if (place != null) {
        place.loans.hurry();
      }
    }
  }

  /** Whether this peer waits for that one to do the task. */
  public boolean isLentTo(Hash taskId, PeerId holder) {
    Node node = graph.find(taskId);
    Place place = node == null ? null : places.get(node);
    return place != null
        && place.state == Place.State.LENT
        && place.loans.all().stream().anyMatch(loan -> loan.holder().equals(holder));
  }

  public boolean isRunning(Node node) {
    Place place = places.get(node);
    return place != null && place.state == Place.State.RUNNING;
  }

  /** For how long its running step has had a core; 0 if it has none. */
  public long ranMs(Node node) {
    Place place = places.get(node);
    return place == null || place.queuedStep == null
        ? 0
        : place.queuedStep.ranMs(jobContext.nowMs());
  }

  /** Whether it has yet to get a core, and nothing is known here that another peer would lack. */
  public boolean isUnstarted(Node node) {
    Place place = places.get(node);
    return place != null && place.state == Place.State.READY && place.cut == null;
  }

  public boolean isReading(Node node) {
    Place place = places.get(node);
    return place != null && place.state == Place.State.READING;
  }

  /**
   * Takes back a task that is overdue and that no thief has come for. This peer has a core, which
   * may be busy with the job's other work. If that is needless, it may keep every thief busy too.
   */
  public void takeBackOverdue(boolean isCoreBusy) {
    Place place = shelf.firstOverdue();
    if (place != null
        && place.state == Place.State.LENT
        && (!isCoreBusy || isStarvedByOtherWork(place))) {
      jobContext.env().monitor().count("loans_taken_back", 1);
      place.takeBack();
    }
  }

  private boolean isStarvedByOtherWork(Place place) {
    return isBusy() && !isBusyUnder(place.node.root()) && place.loans.isStarved(2);
  }

  /** Pauses the steps under a root that nobody waits for, or lets them go on. */
  public void setPaused(Root root, boolean paused) {
    for (Place place : running) {
      if (place.node.root() == root) {
        jobContext
            .services()
            .scheduler()
            .setResting(Objects.requireNonNull(place.queuedStep), paused);
      }
    }
  }

  /** Ends an event, before cores are filled. */
  public void settle() {
    recovery.settle();
    neededTaskPriority.settle();
    if (!widening
        && shelf.ready() < WINDOW
        && !isBehind()
        && graph.widen(WINDOW, shelf.speculativeCount() < WINDOW)) {
      // They may all be settled at once, and the next lot is an event of its own.
      widening = true;
      jobContext.env().clock().after(1, () -> widening = false);
    }
    if (graph.search().isExhaustive()) {
      shelf.speculative().forEach(place -> graph.promote(place.node));
    }
  }

  /**
   * Finds tasks for the cores that are left idle, and cuts the running steps short if theirs would
   * be taken.
   */
  public void feed() {
    speculateOnIdleCores();
    if (!running.isEmpty() && demand() > shelf.ready()) {
      running.stream()
          .filter(place -> !place.node.root().isOnTheSide())
          .forEach(place -> Objects.requireNonNull(place.queuedStep).hurry());
    }
  }

  public void tick() {
    taskOrder.tick(running);
    tiler.tick();
    trials.tick(places.values(), jobContext.nowMs());
    boolean newSuspects = jobContext.suspects().tick();
    long nowMs = jobContext.nowMs();
    for (Place place : List.copyOf(places.values())) {
      Node node = place.node;
      if (place.state == Place.State.RUNNING
          && place.loans.isEmpty()
          && place.isMovableOnceRunning()) {
        // This machine may be slow or hung, and an idle core costs nothing.
        boolean late = nowMs - place.sinceMs > BackupDeadline.ofStep(stepMs(place.sinceMs));
        place.loans.due(late ? BackupDeadline.Due.AN_IDLE_CORE : BackupDeadline.Due.NOTHING);
      } else if (newSuspects
          && node.evidence() instanceof Evidence.Hinted(Fact _, PeerId hinter)
          && hinter != null
          && jobContext.suspects().doubts(hinter)) {
        graph.want(node);
      }
    }
  }

  /** {@code nodes} are the root's, and {@code ageMs} counts its earlier holders' time too. */
  public void reviewTurns(Root root, List<Node> nodes, long ageMs) {
    taskOrder.review(root, nodes, running);
    neededTaskPriority.review(root, running);
    recovery.review(root);
    if (mustGiveWay(root)) {
      jobContext.env().clock().after(0, () -> giveWay(root.node()));
    }
    long inheritedMs = ageMs - (jobContext.nowMs() - root.sinceMs());
    nodes.stream()
        .filter(node -> tiler.isStuck(node, inheritedMs))
        .findFirst()
        .ifPresent(tile -> jobContext.env().clock().after(0, () -> tiler.untile(tile)));
  }

  /** Limits how far a false hint can lead the tasks under a root before anyone checks it. */
  public void reviewHints(List<Node> nodes) {
    for (Node node : nodes) {
      Node parent = node.parent();
      if (parent != null
          && node.kind() != Vertex.Kind.SPAWN
          && node.outcome() == null
          && jobContext.nowMs() - node.bornMs()
              > Timings.ON_HINT_MS + ON_HINT_FACTOR * (node.bornMs() - parent.bornMs())) {
        graph.wantInputs(node);
      }
    }
  }

  @Nullable Place placeOf(Node node) {
    return places.get(node);
  }

  /**
   * How long the job's steps are, for judging one that began then. Until a first result, several
   * peers that are all still at work show that they are long. One alone may be hung.
   */
  long stepMs(long sinceMs) {
    boolean allAtWork =
        !jobContext.times().hasSeenOutcome()
            && holdersAtWork().stream().distinct().count() + (running.isEmpty() ? 0 : 1) > 1;
    long shownMs =
        allAtWork ? Math.min(jobContext.nowMs() - sinceMs, Timings.LONGEST_STEP_MS / 2) : 0;
    return Math.max(jobContext.times().longestMs(), shownMs);
  }

  /** Whether a step that starts now should be cut as soon as that frees a task. */
  boolean wantsTasks(Node node) {
    boolean isYoung = jobContext.nowMs() - node.root().sinceMs() < Timings.YOUNG_MS;
    return !node.root().isOnTheSide() && demand() + (isYoung ? 1 : 0) > shelf.ready();
  }

  /** Whether a tile has this peer's cores, and is expected to end soon. */
  public boolean runsWholeTile() {
    for (Place place : running) {
      if (place.node.task().getTile() || place.keptInTileMs() > 0) {
        return true;
      }
    }
    return false;
  }

  /** One tile has tasks for all the cores, as soon as its step has ended. */
  boolean isOpeningTile() {
    return running.stream().anyMatch(place -> place.node.task().getTile());
  }

  void setRunning(Place place, boolean now) {
    if (now) {
      running.add(place);
    } else {
      running.remove(place);
    }
  }

  void giveUp(Node root, LoanMessage.GiveBack.Builder back) {
    giveUp.accept(root, back);
  }

  void stepped(Place place, StepReport report) {
    Node node = place.node;
    steppedMs = jobContext.nowMs();
    if (!report.hasOutcome() && !report.hasGraph()) {
      jobContext
          .jobQueue()
          .attained(jobContext.jobQueue().attainedMicros() + report.getCpuMicros());
      if (report.getFatal() && place.tryLast(report.getTrouble())) {
        return;
      }
      place.troubled(report.getTrouble());
      if (node.task().getTile()) {
        tiler.untile(node);
      }
      return;
    }
    long micros = report.getCpuMicros();
    jobContext.jobQueue().attained(jobContext.jobQueue().attainedMicros() + micros);
    long graphBytes = report.hasGraph() ? TaskGraph.bytesToOpen(report.getGraph()) : 0;
    if (graphBytes > 0
        && !jobContext.services().scheduler().hasRoomForGraph(jobContext.jobQueue(), graphBytes)) {
      jobContext.services().scheduler().cramp(jobContext.jobQueue());
      place.cut = null;
      place.troubled(WaitReasons.NO_ROOM_FOR_GRAPH);
      return;
    }
    jobContext.times().ran(micros);
    if (report.hasOutcome()) {
      tiler.ended(node, report.getOutcome(), micros);
    } else if (place.cut == null) {
      tiler.stepped(node, report);
    }
    if (report.getGraph().getVerticesCount() != 1 && !node.task().getTile()) {
      timed(node, micros);
    }
    if (report.hasOutcome() || (report.getTasks() > 1 && micros > Timings.EXPRESS_MICROS)) {
      jobContext.times().sawOutcome();
    }
    jobContext.env().monitor().count("work_cpu_micros", micros);
    node.spent(
        Progress.newBuilder()
            .setTasksDone(report.getTasks())
            .setCpuMicros(micros)
            .setLongestStepMicros(micros)
            .setLongestSerialMicros(report.getSpanMicros())
            .setSpanMicros(report.getSpanMicros())
            .setWorkDone(report.getWorkDone())
            .setWaits(place.waiting.take()),
        jobContext.nowMs());
    OwnEvidence ownEvidence = OwnEvidence.ofStep(jobContext.job(), node.id(), node.task(), report);
    jobContext.store().markFound(Facts.payloads(ownEvidence.fact()));
    if (report.hasOutcome()
        && !node.isWanted()
        && !ownEvidence.isVouched()
        && jobContext.services().scrutiny().auditsHint(micros)) {
      graph.want(node);
    }
    if (report.hasOutcome() && !hasMadeOutcome) {
      hasMadeOutcome = true;
      recutter = Recutter.after(this, node, report);
    }
    graph.accept(node, ownEvidence);
    if (trials.has(place)) {
      queueChildrenAs(place);
      return;
    }
    Node begun = report.hasBegun() ? node.child(report.getBegun()) : null;
    Place next = begun == null ? null : places.get(begun);
    if (next != null
        && next.queuedStep != null
        && !taskOrder.owesAny()
        && (!next.node.isLink() || jobContext.services().scheduler().isNext(next.queuedStep))) {
      jobContext.services().scheduler().carryOn(next.queuedStep);
    }
  }

  /** Learns from the time of a task, which counts for those that forwarded to it. */
  void timed(Node node, long micros) {
    Node first = node;
    while (first.kind() == Vertex.Kind.SPAWN && first.isTail() && !first.isRoot()) {
      first = Objects.requireNonNull(first.parent());
    }
    if (first.kind() != Vertex.Kind.SPAWN && !first.isTail()) {
      boolean wereHeavy = jobContext.times().hasHeavyJoins();
      jobContext.times().joined(micros);
      if (!wereHeavy && jobContext.times().hasHeavyJoins()) {
        places.values().stream()
            .filter(it -> it.state == Place.State.READY && it.node.kind() == Vertex.Kind.THEN)
            .toList()
            .forEach(Place::makeReady);
      }
    }
  }

  private boolean mustGiveWay(Root root) {
    Standoffs standoffs = jobContext.services().scheduler().standoffs();
    if (!standoffs.isShort(jobContext.jobQueue())
        || !root.node().isOpen()
        || root.node().outcome() != null) {
      return false;
    }
    Progress.Builder progress = Reports.of(this, root);
    return progress.getRunning() == 0
        && !progress.getWaitReason().isEmpty()
        && progress.getMsSinceProgress() > STANDOFF_MS + jobContext.times().longestMs()
        && standoffs.givesWay(jobContext.jobQueue());
  }

  private void giveWay(Node root) {
    if (!root.isDropped() && root.isOpen()) {
      unproven(root, "a peer had no memory for it beside another job, which goes first");
    }
  }

  /** No peer steals from itself, so its own idle cores would never get a speculative task. */
  private void speculateOnIdleCores() {
    int idle =
        shelf.speculativeCount() == 0 || jobContext.jobQueue().hasOwnTurns()
            ? 0
            : jobContext.services().scheduler().idleSlots();
    if (idle == 0 || isSpeculationTimed) {
      return;
    }
    long dueMs =
        Math.max(sinceMs, jobContext.services().scheduler().slots().lastFullMs())
            + SPECULATES_AFTER_MS;
    isSpeculationTimed = true;
    jobContext
        .env()
        .clock()
        .after(Math.max(1, dueMs - jobContext.nowMs()), () -> isSpeculationTimed = false);
    if (jobContext.nowMs() >= dueMs) {
      shelf.speculative().stream().limit(idle).forEach(place -> graph.runAhead(place.node));
    }
  }

  private void queueChildrenAs(Place trial) {
    for (Node child : trial.node.subtree(node -> node == trial.node)) {
      Place place = places.get(child);
      if (place != null && place.state == Place.State.READY && child.parent() == trial.node) {
        place.queuedAs = trial.queuedAs;
        place.makeReady();
      }
    }
  }

  /** Whether results pile up faster than this peer's own quick steps can use them. */
  private boolean isBehind() {
    return graph.size() > BACKED_UP_NODES
        && jobContext.nowMs() - steppedMs < Timings.LONG_STEP_MS
        && isBusy();
  }

  private int demand() {
    return jobContext.services().scheduler().idleSlots()
        + jobContext.services().thievesWaiting().getAsInt();
  }

  private Place open(Node node) {
    return places.computeIfAbsent(node, _ -> new Place(this, node, serial++));
  }
}
