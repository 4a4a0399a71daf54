package quarry.core.work;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.core.cores.JobQueue;
import quarry.core.cores.Scheduler;
import quarry.core.facts.Certified;
import quarry.core.facts.Evidence;
import quarry.core.facts.Facts;
import quarry.core.facts.OwnEvidence;
import quarry.core.graph.Node;
import quarry.core.graph.Root;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.loans.Leases;
import quarry.core.members.Eligibility;
import quarry.core.placement.Reports;
import quarry.core.placement.StallWatchdog;
import quarry.core.placement.WaitBounds;
import quarry.wire.Fact;
import quarry.wire.Lead;
import quarry.wire.LoanMessage;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.Progress;
import quarry.wire.Task;

/**
 * A task that this peer holds: it answers the task's lenders, and rests or ends when none waits.
 */
final class Holding {
  private enum State {
    WANTED,
    /** A lender has said that the task is not needed, so nobody will come to adopt it. */
    RELEASED,
    /** For good. The task may be held again, by a new object. */
    ENDED
  }

  private static final int MAX_REPORTS_IN_TICK = 32;

  final JobShare share;
  final Root root;
  final Leases claims;
  final Depositor depositor;
  final OutcomeRedelivery delivery;
  final Warrant warrant;
  final WaitBounds waits;
  private final StallWatchdog stallWatchdog;
  private final Holdings holdings;
  private final Env env;

  private State state = State.WANTED;

  private LoanMessage.@Nullable Result lastResult;
  private Lead toldBest = Lead.getDefaultInstance();

  private Progress reported = Progress.getDefaultInstance();
  private LoanMessage.Stage toldStage = LoanMessage.Stage.FIRST_STEP;
  private int reportsInTick;
  private int orphanTicks;
  private int restingTicks;
  private int forsakenTicks;
  private boolean wentToRest;

  /** It was certified while it had no lender. */
  private boolean owesNote;

  Holding(Holdings holdings, JobShare share, Task task, boolean oneStep, long inheritedMs) {
    this.holdings = holdings;
    this.share = share;

    env = share.jobContext.services().env();
    claims = new Leases(holdings::forget);
    root = share.graph.hold(task, oneStep, this::changed);
    depositor = new Depositor(share, root, inheritedMs);
    delivery = new OutcomeRedelivery(share, root, this::sendAgain);
    warrant = new Warrant(this, holdings.lenders);
    waits = new WaitBounds(share.placement);
    stallWatchdog = new StallWatchdog(share.placement, root);
  }

  Node node() {
    return root.node();
  }

  boolean isJobRoot() {
    return node().id().equals(share.job.rootId());
  }

  boolean isEnded() {
    return state == State.ENDED;
  }

  private void become(State next) {
    state = isEnded() ? state : next;
  }

  /** Opens or renews a lender's claim, and says whether there was room for it. */
  boolean renew(Identity lender, long ticket, LoanMessage.Terms terms) {
    boolean isNew = !claims.has(ticket);
    Leases.Claim claim = claims.renew(lender, ticket, terms);
    if (claim == null) {
      return false;
    } else if (isNew && !depositor.origin().equals(terms.getLenderTaskId())) {
      depositor.setOrigin(terms.getLenderTaskId(), List.of());
    }
    if (isNew) {
      become(State.WANTED);
    }
    root.setUnhurried(terms.getUnhurried());
    serveSeniorLender();
    warrant.hear(terms.getDefaulter());
    warrant.review();
    share.jobContext.jobQueue().attained(terms.getAttainedMicros());
    reviewRest();
    if (terms.getCertify()) {
      share.graph.want(node());
    }
    if (result() != null && claim.isDueResult()) {
      sendResult(claim);
    }
    return true;
  }

  void release(long ticket, LoanMessage.Release release) {
    boolean handedOn = release.getHandedOn();
    if (!release.getHeir().isEmpty()) {
      claims.bequeath(ticket, PeerId.from(release.getHeir()));
    }
    claims.remove(ticket);
    serveSeniorLender();
    if (release.getOvertaken()) {
      overtaken();
    }
    if (!handedOn) {
      become(State.RELEASED);
    }
    if (claims.isEmpty() && !handedOn) {
      warrant.abandon();
      if (node().isWanted()) {
        // A cancelled job may be resumed, and the homes below soon drop what has ended.
        depositor.update();
      }
      end(false);
    }
  }

  private void serveSeniorLender() {
    if (node().task().getSeat()) {
      claims.awaiting().stream().findFirst().ifPresent(it -> root.setServedPeer(it.served()));
    }
  }

  /** Another run has won. This one is still checked, if it is finished. */
  void overtaken() {
    if (node().outcome() != null) {
      share.graph.overtaken(node());
    }
  }

  LoanMessage.Report.Entry report(long ticket) {
    toldStage = stage();
    // Adding it up takes time in step with the graph, and anyone can ask.
    reported = reportsInTick++ < MAX_REPORTS_IN_TICK ? progressToReport() : reported;
    Progress progress = reported;
    if (isJobRoot() && !progress.getBest().equals(toldBest)) {
      // Any keeper's account may be the one that a cancelled search keeps, and most ask seldom.
      toldBest = progress.getBest();
      reportToAll();
    }
    return LoanMessage.Report.Entry.newBuilder()
        .setTicket(ticket)
        .setStage(toldStage)
        .setProgress(progress)
        .build();
  }

  /** A job's status shows only the parts of its root, and theirs. */
  private Progress progressToReport() {
    boolean isShown = isJobRoot() || depositor.origin().equals(share.job.rootId().bytes());
    return (isShown ? progress() : progress().clearParts()).build();
  }

  private LoanMessage.Stage stage() {
    return node().outcome() != null || (node().isOpen() && root.isOneStep())
        ? LoanMessage.Stage.CHECKING
        : node().isOpen() ? LoanMessage.Stage.SPAWNED : LoanMessage.Stage.FIRST_STEP;
  }

  void sendReport(PeerId lender, long ticket) {
    var report = LoanMessage.Report.newBuilder().addEntries(report(ticket));
    WorkMessages.send(env, lender, LoanMessage.newBuilder().setReport(report));
  }

  private void reportToAll() {
    claims.all().forEach(claim -> sendReport(claim.lender(), claim.ticket()));
  }

  /** A loan that waits behind a long step, or for memory, is better off on another peer. */
  void watchStart() {
    env.clock().after(0, () -> returnIfUnstarted(false));
  }

  private void returnIfUnstarted(boolean isLate) {
    if (isEnded() || !(share.placement.isUnstarted(node()) || share.placement.isReading(node()))) {
      return;
    }
    Scheduler scheduler = share.jobContext.services().scheduler();
    JobQueue jobQueue = share.jobContext.jobQueue();
    // Keepers stop believing each other if a root keeps coming back.
    boolean isNext =
        scheduler.isMakingRoomFor(jobQueue)
            || (isJobRoot() && !scheduler.isWarm(share.job.owner()));
    if (share.placement.isUnstarted(node())
        && (scheduler.isCrowdedOut(jobQueue) || (isLate && !isNext))) {
      giveBack(LoanMessage.GiveBack.newBuilder().setDeposited(depositor.hasHistory()));
      end(true);
    } else {
      env.clock().after(Timings.UNSTARTED_MS, () -> returnIfUnstarted(true));
    }
  }

  /** This machine cannot finish it. */
  void fail(LoanMessage.GiveBack.Builder back) {
    giveBack(back);
    end(false);
  }

  void giveBack(LoanMessage.GiveBack.Builder back) {
    for (Leases.Claim claim : claims.all()) {
      WorkMessages.send(
          env,
          claim.lender(),
          LoanMessage.newBuilder().setGiveBack(back.setTicket(claim.ticket())));
    }
  }

  /** {@code handedOn} says that another peer will carry on, and adopt the loans below. */
  void end(boolean handedOn) {
    if (isEnded()) {
      return;
    }
    become(State.ENDED);
    claims.clear();
    warrant.close();
    delivery.close();
    share.graph.release(root, handedOn);
    holdings.ended(this);
  }

  void unreachable(PeerId peer) {
    depositor.unreachable(peer);
    if (claims.unreachable(peer)) {
      depositor.leaveNote();
    }
  }

  void tick() {
    if (isEnded()) {
      return;
    }
    reportsInTick = 0;
    leaveOwedNote();
    Eligibility standing = share.jobContext.services().standing();
    boolean fellSilent = claims.tick(lender -> standing.isGone(share.job, lender));
    orphanTicks = claims.isEmpty() ? orphanTicks + 1 : 0;
    boolean released = state == State.RELEASED;
    // With a parent here, it needs no lender.
    if (claims.isEmpty() && (released || node().parent() != null)) {
      end(false);
      return;
    } else if (fellSilent && !released) {
      depositor.leaveNote();
    }
    // A lender that has only slept takes it back, and one that no longer needs it says so.
    for (Leases.Claim claim : claims.isAwaited() ? List.<Leases.Claim>of() : claims.unheard()) {
      sendReport(claim.lender(), claim.ticket());
    }
    // The lender would otherwise back up a first step that has long ended.
    if (stage() == LoanMessage.Stage.SPAWNED
        && toldStage == LoanMessage.Stage.FIRST_STEP
        && !isJobRoot()
        && claims.all().stream().anyMatch(Leases.Claim::isRenewedSeldom)) {
      reportToAll();
    }
    boolean forsaken =
        released
            || warrant.isLacking()
            || (isJobRoot() && claims.all().size() == 1)
            || claims.isEmpty()
            || (!claims.isAwaited() && !claims.unheard().isEmpty());
    forsakenTicks = forsaken && !(node().evidence() instanceof Certified) ? forsakenTicks + 1 : 0;
    wentToRest = false;
    warrant.review();
    reviewRest();
    restingTicks = root.isResting() ? restingTicks + 1 : 0;
    // A very long step is wanted even if nobody adopts it, as the check of the run that wins.
    boolean isVeryLong =
        claims.isEmpty() && share.placement.ranMs(node()) >= Timings.VERY_LONG_STEP_MS;
    share.placement.setPaused(root, restingTicks >= Timings.PAUSE_TICKS && !isVeryLong);
    if (!node().isParked()) {
      tend();
    }
    if (orphanTicks > Timings.ORPHAN_TICKS
        && orphanTicks >= graceTicks() + share.jobContext.jobQueue().pace().ticks()) {
      env.monitor().count("loans_orphans_abandoned", 1);
      end(true);
    } else if (warrant.isHopeless()) {
      env.monitor().count("loans_unwarranted_returned", 1);
      giveBack(LoanMessage.GiveBack.newBuilder().setDeposited(depositor.hasHistory()));
      end(true);
    }
  }

  /** Whether it is time to ask if the job has ended, of which a silent lender would not tell. */
  boolean doubtsItsJob() {
    return forsakenTicks % Timings.END_ASKED_TICKS == Timings.FIRST_END_ASKED_TICK;
  }

  private void tend() {
    List<Node> nodes = root.nodes();
    share.placement.reviewHints(nodes);
    share.placement.reviewTurns(root, nodes, depositor.ageMs());
    waits.tick(nodes);
    stallWatchdog.tick(nodes, depositor.ageMs());
    share.batcher.review(nodes);
    long doneMicros = progress().getCpuMicros();
    share.jobContext.jobQueue().attained(doneMicros);
    depositor.tick(doneMicros);
    warrant.spent(doneMicros);
  }

  /**
   * An orphan may be a copy of work that has gone on elsewhere, so it rests until it is adopted, as
   * a loan does that lacks its warrant. It goes to rest once a tick at most, since a lender's every
   * change of mind reaches all below it.
   */
  void reviewRest() {
    // What has just been handed on is about to be adopted.
    boolean awaited = claims.isEmpty() ? orphanTicks <= 1 && !root.isResting() : claims.isAwaited();
    boolean resting = (!awaited || warrant.isLacking()) && node().parent() == null;
    if (resting != root.isResting() && !(resting && wentToRest)) {
      wentToRest |= resting;
      share.graph.setResting(root, resting);
      share.placement.setPaused(root, false);
    }
  }

  private int graceTicks() {
    // Nobody checks for a shunned peer, so its work is never nearly done.
    boolean nearlyDone =
        root.nodes().stream()
                .anyMatch(it -> share.placement.isRunning(it) || share.batcher.isAsked(it))
            && share.job.reliesOn(env.self(), env.trust());
    return nearlyDone ? Timings.BUSY_ORPHAN_TICKS : Timings.ORPHAN_TICKS;
  }

  /** The task has an outcome or a graph, or better evidence for one. */
  private void changed() {
    if (isEnded()) {
      return;
    } else if (root.isOneStep() && node().isOpen()) {
      share.graph.want(node());
    } else if (node().evidence() instanceof OwnEvidence own
        && own.fact().getOutcome().getPayloadsCount() > 0) {
      // Its last parts, from which a large value is made again if its bytes are lost.
      depositor.update();
    }
    if (node().outcome() != null) {
      share.placement.hurryCertificates(root);
    } else if (node().isOpen()) {
      warrant.spawned();
    }
    delivery.review();
    LoanMessage.Result.Builder result = result();
    if (result == null
        && node().outcome() != null
        && depositor.ageMs() > Timings.SPAWNED_SLACK_MS) {
      // Keepers get no hint, and would back up a root that only awaits its checks.
      reportToAll();
    } else if (result != null && !result.build().equals(lastResult)) {
      lastResult = result.build();
      claims.all().forEach(this::sendResult);
      owesNote = claims.isEmpty() && node().evidence() instanceof Certified;
      // Each home passes each note on to the heir, which would be too busy with them to adopt
      // loans.
      if (!claims.awaitsHeir()) {
        leaveOwedNote();
      }
    }
  }

  private void leaveOwedNote() {
    if (owesNote && claims.isEmpty()) {
      depositor.leaveNote();
    }
    owesNote = false;
  }

  private void sendAgain() {
    lastResult = null;
    changed();
  }

  /** An outcome goes up at once, and its certificate after it. */
  private LoanMessage.Result.@Nullable Builder result() {
    Outcome outcome = node().outcome();
    Evidence.Sound sound = node().sound();
    var result = LoanMessage.Result.newBuilder();
    if (sound instanceof Certified && (sound.fact().hasOutcome() || root.isOneStep())) {
      return delivery.isHeldUp() ? null : result.setCertified(sound.fact());
    }
    if (sound != null && sound.fact().hasGraph() && root.isOneStep()) {
      return result
          .setHint(sound.fact())
          .setCut(Objects.requireNonNullElse(node().cut(), ByteString.EMPTY))
          .setChecking(true);
    }
    // Keepers have no use for a hint.
    return outcome == null || isJobRoot()
        ? null
        : result.setHint(Fact.newBuilder().setOutcome(outcome)).setChecking(node().isWanted());
  }

  private void sendResult(Leases.Claim claim) {
    var result = Objects.requireNonNull(result());
    List<Payload> payloads =
        Facts.payloads(result.hasHint() ? result.getHint() : result.getCertified());
    result
        .setTicket(claim.ticket())
        .setProgress(progress().clearParts())
        .addAllSuspects(share.jobContext.suspects().toTell())
        .addAllStock(share.jobContext.services().payloads().stock(payloads));
    claim.sentResult(result.hasHint() && !result.getChecking());
    if (result.hasHint()) {
      share.tell(claim.lender(), share.jobContext.jobQueue().leads().toKeep());
    }
    holdings.results.add(claim.lender(), result.build(), this);
  }

  private Progress.Builder progress() {
    Progress.Builder progress = Reports.of(share.placement, root).setElapsedMs(depositor.ageMs());
    if (isJobRoot() && progress.getReady() > 0) {
      boolean hasSibling = share.jobContext.services().scheduler().hasSibling(share.job);
      progress.setRivals(holdings.census.apply(share.job.owner()).setHasSibling(hasSibling));
    }
    return progress.getMsSinceProgress() < Timings.TICK_MS
        ? progress.clearStall()
        : progress.setStall(share.stall(progress.getStall()));
  }
}
