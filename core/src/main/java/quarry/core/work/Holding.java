package quarry.core.work;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Certified;
import quarry.core.facts.Evidence;
import quarry.core.facts.Facts;
import quarry.core.facts.Own;
import quarry.core.graph.Node;
import quarry.core.graph.Root;
import quarry.core.homes.Deposits;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.loans.Claims;
import quarry.core.members.Standing;
import quarry.core.placement.Ledgers;
import quarry.core.placement.Reports;
import quarry.model.Hash;
import quarry.wire.Fact;
import quarry.wire.Ledger;
import quarry.wire.LoanMessage;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.Progress;
import quarry.wire.Task;

/** A task that this peer holds: it answers the task's lenders, and keeps its homes up to date. */
final class Holding {
  private static final int MAX_TRAIL = 64;

  final Share share;
  final Root root;
  final Claims claims;
  private final Holdings holdings;
  private final Env env;
  private final Deposits deposits;

  /** How long others had the task before this peer, by its lender's word. */
  private final long inheritedMs;

  /** The task that the latest lender holds. Its homes hear of this one if the lender vanishes. */
  private @Nullable Hash lenderTaskId;

  private List<Ledger.Entry> trail = List.of();

  /** A lender has said that the task is not needed, so nobody will come to adopt it. */
  private boolean released;

  private LoanMessage.@Nullable Result lastResult;
  private int ticks;
  private long depositedMicros;
  private int orphanTicks;
  private int restingTicks;
  private int forsakenTicks;
  private boolean wentToRest;
  private boolean ended;

  Holding(Holdings holdings, Share share, Task task, boolean oneStep, long inheritedMs) {
    this.holdings = holdings;
    this.share = share;
    this.inheritedMs = inheritedMs;
    env = share.site.services().env();
    claims = new Claims(holdings::forget);
    root = share.graph.hold(task, oneStep, this::changed);
    deposits = depositsOf(root.node().id());
  }

  Node node() {
    return root.node();
  }

  boolean isEnded() {
    return ended;
  }

  long ageMs() {
    return 1 + inheritedMs + env.clock().nowMs() - root.sinceMs();
  }

  /** Says under which task this one was found, and by which cuts. */
  void setOrigin(ByteString taskId, List<Ledger.Entry> cuts) {
    lenderTaskId = taskId.isEmpty() ? null : Hash.from(taskId);
    trail = cuts.stream().filter(Ledger.Entry::hasCut).limit(MAX_TRAIL).toList();
  }

  /** Opens or renews a lender's claim, and says whether there was room for it. */
  boolean renew(Identity lender, long ticket, LoanMessage.Terms terms) {
    if (!claims.has(ticket)
        && (lenderTaskId == null || !lenderTaskId.bytes().equals(terms.getLenderTaskId()))) {
      setOrigin(terms.getLenderTaskId(), List.of());
    }
    released &= claims.has(ticket);
    Claims.Claim claim = claims.renew(lender, ticket, terms);
    if (claim == null) {
      return false;
    }
    share.site.account().attained(terms.getAttainedMicros());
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
    released |= !handedOn;
    if (claims.isEmpty() && !handedOn) {
      if (node().isStored() && node().isWanted() && hasLedger()) {
        // A cancelled job may be resumed, and the homes below soon drop what has ended.
        deposit(ledger(Set.of()));
      }
      end(false);
    }
  }

  LoanMessage.Report.Entry report(long ticket) {
    LoanMessage.Stage stage =
        node().outcome() != null || (node().isOpen() && root.isOneStep())
            ? LoanMessage.Stage.CHECKING
            : node().isOpen() ? LoanMessage.Stage.SPAWNED : LoanMessage.Stage.FIRST_STEP;
    return LoanMessage.Report.Entry.newBuilder()
        .setTicket(ticket)
        .setStage(stage)
        .setProgress(progress())
        .build();
  }

  void sendReport(PeerId lender, long ticket) {
    var report = LoanMessage.Report.newBuilder().addEntries(report(ticket));
    WorkMessages.send(env, lender, LoanMessage.newBuilder().setReport(report));
  }

  /** {@code kept} are the nodes that are about to become holdings of their own. */
  Ledger ledger(Set<Node> kept) {
    return Ledgers.of(share.placement, root, ageMs(), kept);
  }

  void deposit(Ledger ledger) {
    deposits.update(ledger);
    node().setStored();
    root.deposited(env.clock().nowMs());
  }

  /** Whether its homes hold work that is worth reading. */
  boolean hasHistory() {
    return inheritedMs > 0 || node().isStored();
  }

  /** This machine cannot finish it. */
  void fail(LoanMessage.GiveBack.Builder back) {
    giveBack(back);
    end(false);
  }

  void giveBack(LoanMessage.GiveBack.Builder back) {
    for (Claims.Claim claim : claims.all()) {
      WorkMessages.send(
          env,
          claim.lender(),
          LoanMessage.newBuilder().setGiveBack(back.setTicket(claim.ticket())));
    }
  }

  /** {@code handedOn} says that another peer will carry on, and adopt the loans below. */
  void end(boolean handedOn) {
    if (ended) {
      return;
    }
    ended = true;

    claims.clear();
    share.graph.release(root, handedOn);
    holdings.ended(this);
  }

  void unreachable(PeerId peer) {
    deposits.unreachable(peer);
    if (claims.unreachable(peer)) {
      leaveNote();
    }
  }

  void tick() {
    if (ended) {
      return;
    }
    Standing standing = share.site.services().standing();
    boolean fellSilent = claims.tick(lender -> standing.isGone(share.job, lender));
    orphanTicks = claims.isEmpty() ? orphanTicks + 1 : 0;
    // With a parent here, it needs no lender.
    if (claims.isEmpty() && (released || node().parent() != null)) {
      end(false);
      return;
    } else if (fellSilent && !released) {
      leaveNote();
    }
    // A lender that has only slept takes it back, and one that no longer needs it says so.
    for (Claims.Claim claim : claims.isAwaited() ? List.<Claims.Claim>of() : claims.unheard()) {
      sendReport(claim.lender(), claim.ticket());
    }
    boolean forsaken =
        released || claims.isEmpty() || (!claims.isAwaited() && !claims.unheard().isEmpty());
    forsakenTicks = forsaken && !(node().evidence() instanceof Certified) ? forsakenTicks + 1 : 0;
    wentToRest = false;
    reviewRest();
    restingTicks = root.isResting() ? restingTicks + 1 : 0;
    share.placement.setPaused(root, restingTicks >= Timings.PAUSE_TICKS);
    if (!Ledgers.isParked(node())) {
      tend();
    }
    if (orphanTicks > Timings.ORPHAN_TICKS && orphanTicks > graceTicks()) {
      env.monitor().count("loans_orphans_abandoned", 1);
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
    share.batcher.review(nodes);
    long doneMicros = progress().getCpuMicros();
    share.site.account().attained(doneMicros);
    // Work is news when it is done, and again when its check or its loan ends.
    Progress.Builder finished = root.finished();
    long micros = doneMicros + finished.getCpuMicros() + finished.getCheckCpuMicros();
    // A short loan is cheaper to run again than to store, and so is a little more work.
    boolean isDue =
        Math.abs(micros - depositedMicros) >= Timings.DEPOSIT_MICROS
            || ticks % Timings.DEPOSIT_TICKS == Timings.DEPOSIT_TICKS - 1;
    if (++ticks > 1 && isDue && hasLedger()) {
      depositedMicros = micros;
      deposit(ledger(Set.of()));
    }
  }

  /** What has been folded into an outcome is in the ledger until that is certified. */
  private boolean hasLedger() {
    return !root.isOneStep()
        && (node().isOpen() || (node().isStored() && node().evidence() instanceof Own));
  }

  /**
   * An orphan may be a copy of work that has gone on elsewhere, so it rests until it is adopted. It
   * goes to rest once a tick at most, since a lender's every change of mind reaches all below it.
   */
  private void reviewRest() {
    // What has just been handed on is about to be adopted.
    boolean awaited = claims.isEmpty() ? orphanTicks <= 1 && !root.isResting() : claims.isAwaited();
    boolean resting = !awaited && node().parent() == null;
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
    if (ended) {
      return;
    } else if (root.isOneStep() && node().isOpen()) {
      share.graph.want(node());
    } else if (node().evidence() instanceof Own own
        && own.fact().getOutcome().getPayloadsCount() > 0
        && node().isStored()) {
      // Its last parts, from which a large value is made again if its bytes are lost.

      deposit(ledger(Set.of()));
    }
    LoanMessage.Result.Builder result = result();
    if (result == null && node().outcome() != null && ageMs() > Timings.SPAWNED_SLACK_MS) {
      // Keepers get no hint, and would back up a root that only awaits its checks.
      claims.all().forEach(claim -> sendReport(claim.lender(), claim.ticket()));
    } else if (result != null && !result.build().equals(lastResult)) {
      lastResult = result.build();
      claims.all().forEach(this::sendResult);
      if (claims.isEmpty() && node().evidence() instanceof Certified) {
        leaveNote();
      }
    }
  }

  /** An outcome goes up at once, and its certificate after it. */
  private LoanMessage.Result.@Nullable Builder result() {
    Outcome outcome = node().outcome();
    Evidence.Sound sound = node().sound();
    var result = LoanMessage.Result.newBuilder();
    if (sound instanceof Certified && (sound.fact().hasOutcome() || root.isOneStep())) {
      return result.setCertified(sound.fact());
    } else if (sound != null && sound.fact().hasGraph() && root.isOneStep()) {
      return result
          .setHint(sound.fact())
          .setCut(Objects.requireNonNullElse(node().cut(), ByteString.EMPTY))
          .setChecking(true);
    }
    // Keepers have no use for a hint.
    return outcome == null || lenderTaskId == null
        ? null
        : result.setHint(Fact.newBuilder().setOutcome(outcome)).setChecking(node().isWanted());
  }

  private void sendResult(Claims.Claim claim) {
    var result = Objects.requireNonNull(result());
    List<Payload> payloads =
        Facts.payloads(result.hasHint() ? result.getHint() : result.getCertified());
    result
        .setTicket(claim.ticket())
        .setProgress(progress().clearParts())
        .addAllSuspects(share.site.suspects().toTell())
        .addAllStock(share.site.services().payloads().stock(payloads));
    claim.sentResult(result.hasHint() && !result.getChecking());
    WorkMessages.send(env, claim.lender(), LoanMessage.newBuilder().setResult(result));
  }

  private Progress.Builder progress() {
    Progress.Builder progress = Reports.of(share.placement, root).setElapsedMs(ageMs());
    return progress.getMsSinceProgress() < Timings.TICK_MS
        ? progress.clearStall()
        : progress.setStall(share.stall(progress.getStall()));
  }

  /** Tells whoever takes the lender's task next that this part of it is done, or in hand. */
  private void leaveNote() {
    if (lenderTaskId != null) {
      env.monitor().count("loans_orphan_notes", 1);
      List<Ledger.Entry> entries = new ArrayList<>(trail);
      entries.add(Ledgers.note(node(), env.self().peer()));
      List<Payload> named = Facts.payloads(entries.getLast().getFact());
      depositsOf(lenderTaskId).note(entries, share.site.services().payloads().stock(named));
    }
  }

  private Deposits depositsOf(Hash taskId) {
    return new Deposits(env, share.site.services().standing().members(), share.job, taskId);
  }
}
