package quarry.core.placement;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Certified;
import quarry.core.facts.Cost;
import quarry.core.facts.Evidence;
import quarry.core.facts.FactStore;
import quarry.core.facts.Facts;
import quarry.core.facts.Hints;
import quarry.core.graph.Node;
import quarry.core.graph.Root;
import quarry.core.graph.Tally;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Timings;
import quarry.core.loans.BackupDeadline;
import quarry.core.loans.LendableTask;
import quarry.core.loans.Loan;
import quarry.core.loans.TaskLoans;
import quarry.model.Hash;
import quarry.model.Values;
import quarry.wire.Fact;
import quarry.wire.LoanMessage;
import quarry.wire.Origin;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.Progress;

/** One place's loans, and what their holders' answers mean for its node. */
final class PlaceLoans implements LendableTask {
  private static final int MAX_TRAIL = 48;
  private static final int MAX_CUT_BYTES = 64 << 10;

  /** Twice the most that an overdue loan has waited for a core. */
  private static final long STARVED_MS = 2 * Timings.MAX_DISPLACING_MS;

  private final Placement placement;
  private final Place place;
  private final JobContext jobContext;
  private final Node node;
  private @Nullable TaskLoans lending;

  /** Whether the path through the node has had a holder's part. */
  private boolean timed;

  /** Whether its holder may keep the certificate back for a moment: see {@link LoanStream}. */
  private boolean isUnhurried;

  /** Empty unless work may have gone on below a holder's step that is not certified. */
  ByteString hintedCut = ByteString.EMPTY;

  /** The lost loans whose homes the latest holder was to read. */
  private List<LoanMessage.Ticket> passedOn = List.of();

  PlaceLoans(Placement placement, Place place) {
    this.placement = placement;
    this.place = place;
    jobContext = placement.jobContext;
    node = place.node;
  }

  List<Loan> all() {
    return lending == null ? List.of() : lending.loans();
  }

  boolean isEmpty() {
    return all().isEmpty();
  }

  TaskLoans lending() {
    if (lending == null) {
      lending = jobContext.services().lender().lending(this);
    }
    return lending;
  }

  boolean isBouncing() {
    return lending != null && lending.isBouncing();
  }

  /**
   * Whether an overdue backup is not to wait while the job has other work here, which may be
   * needless and never end: its root has long had nothing to run, or only suspects have the task.
   */
  boolean isPressing() {
    if (jobContext.times().longestMs() >= Timings.LONGEST_STEP_MS / 2) {
      // No deadline allows for such steps, so honest loans are overdue too.
      return false;
    }
    return isStarved(1)
        || all().stream().allMatch(loan -> jobContext.suspects().doubts(loan.holder()));
  }

  /** Whether its root has had nothing to run for so many times as long as makes a backup press. */
  boolean isStarved(int times) {
    Root root = node.root();
    return jobContext.nowMs() - root.servedMs()
        > times
            * Math.max(
                STARVED_MS + jobContext.times().longestMs(), root.servedMs() - root.sinceMs());
  }

  boolean refuses(PeerId thief) {
    return lending != null && lending.refuses(thief);
  }

  void lend(PeerId thief, List<LoanMessage.Ticket> lost) {
    passedOn = lost;
    isUnhurried =
        placement.stream.isFlowing()
            && isEmpty()
            && node.isWanted()
            && node.root().node().outcome() == null
            && !jobContext.suspects().doubts(thief);
    if (placement.recovery.mayHaveBeenLent(node)) {
      lending().setHasHistory(true);
    }
    lending().lend(thief, lost);
  }

  /** The certificate is now all that its root waits for. */
  void hurry() {
    if (isUnhurried) {
      isUnhurried = false;
      lending().press();
    }
  }

  /** Becomes a lender to those who are said to hold the task, and says whether there were any. */
  boolean adopt(List<FactStore.Holder> holders) {
    FactStore.Holder hinter = null;
    boolean any = false;
    for (FactStore.Holder holder : holders) {
      PeerId peer = holder.peer();
      if (lending().isHeldBy(peer)) {
        continue;
      } else if (jobContext.suspects().bars(peer)
          || holder.title() == FactStore.Title.SPENT
          || peer.equals(jobContext.env().self().peer())) {
        // The task is not left to it, but its homes may hold much.
        lending().setHasHistory(true);
        place.unread = List.of(LoanMessage.Ticket.newBuilder().setHolder(peer.bytes()).build());
        continue;
      }
      any = true;
      boolean parks = holder.hint() != null && !node.isWanted();
      hinter = parks ? holder : hinter;
      lending().adopt(holder, holder.title() == FactStore.Title.KEPT && !parks);
    }
    if (any) {
      place.unread = List.of();
      place.become(Place.State.LENT);
      if (hinter != null) {
        believe(hinter.peer(), Objects.requireNonNull(hinter.hint()));
      }
      // After the hint, which may park it.
      placement.graph.together(() -> lending().press());
    }
    return any;
  }

  /** {@code handedOn} says that another peer will adopt them. */
  void close(boolean handedOn) {
    if (lending == null) {
      return;
    }
    if (!handedOn && !isEmpty()) {
      Progress.Builder cost = costOf(all().getFirst());
      if (node.isDropped() && node.outcome() == null) {
        cost.setCancelledCpuMicros(cost.getCpuMicros());
      }
      if (node.isDropped()) {
        node.charge(cost, jobContext.nowMs());
      } else {
        // Whoever gives the task's result in its place reports the same work.
        node.root().add(cost, jobContext.nowMs());
      }
    }
    if (!handedOn && !node.isDropped()) {
      lending.overtakenBy(node.outcome());
    }
    lending.close(handedOn);
  }

  @Override
  public Job job() {
    return jobContext.job();
  }

  @Override
  public Hash taskId() {
    return node.id();
  }

  @Override
  public LoanMessage.Terms terms() {
    return LoanMessage.Terms.newBuilder()
        .setCertify(node.isWanted())
        .setLenderTaskId(node.root().node().id().bytes())
        .setResting(node.root().isResting())
        .setRenewalTicks(renewalTicks())
        .setDefaulter(node.root().defaulter())
        .setUnhurried(isUnhurried)
        .setServed(place.served())
        .setAttainedMicros(jobContext.jobQueue().attainedMicros())
        .build();
  }

  /**
   * No core waits for news of it while this peer has other work. A young loan may be in no ledger
   * yet, so its holder must soon notice that its lender has gone.
   */
  @Override
  public int renewalTicks() {
    boolean isBusy = placement.isBusy() || jobContext.services().scheduler().idleSlots() == 0;
    boolean feedsStatus = node.root().node().id().equals(jobContext.job().rootId());
    if (!isBusy || feedsStatus || all().size() != 1 || !all().getFirst().isConfirmed()) {
      return 1;
    }
    long heldTicks = (jobContext.nowMs() - all().getFirst().sinceMs()) / Timings.TICK_MS;
    return Math.clamp(2 * heldTicks, 1, jobContext.jobQueue().pace().ticks());
  }

  @Override
  public LoanMessage.Lend.Builder offer() {
    var lend =
        LoanMessage.Lend.newBuilder()
            .setTask(node.task())
            .setLongestStepMs(Math.clamp(jobContext.times().longestMs(), 0, Integer.MAX_VALUE))
            .setExhaustive(placement.graph.search().isExhaustive())
            .setAfterSplit(placement.rivals.areMeeting())
            .setDecisive(node.isDecisive())
            .setTroubled(place.hasGivenTrouble())
            .addAllSuspects(jobContext.suspects().toTell())
            .addAllLeads(jobContext.jobQueue().leads().toTell())
            .addAllStock(jobContext.services().payloads().stock(node.task().getPayloadsList()));
    if (place.origin != null) {
      lend.setOrigin(place.origin);
    }
    // A successor that cut these tasks elsewhere might never come to this one.
    Node above = node.isRoot() ? null : node.parent();
    for (;
        above != null && lend.getTrailCount() < MAX_TRAIL;
        above = above.isRoot() ? null : above.parent()) {
      ByteString cut = above.cut();
      if (cut != null && above.root().isUndeposited(above)) {
        lend.addTrailBuilder().setTask(above.id().a()).setCut(cut);
      }
    }
    return lend;
  }

  @Override
  public boolean isParked() {
    return node.isParked() && !node.isOpen();
  }

  @Override
  public BackupDeadline.Pace pace() {
    // A step that is still running here already shows how long the job's steps can be.
    long runningMs = jobContext.services().scheduler().slots().longestRunMs(jobContext.jobQueue());
    return new BackupDeadline.Pace(
        Math.max(placement.stepMs(lending().sinceMs()), runningMs),
        jobContext.jobQueue().attainedMicros(),
        0);
  }

  @Override
  public void due(BackupDeadline.Due due) {
    placement.shelf.setDue(place, node.root().isResting() ? BackupDeadline.Due.NOTHING : due);
  }

  @Override
  public void hinted(Loan loan, LoanMessage.Result result) {
    Fact hint = result.getHint();
    boolean isSafe = Hints.isSafe(hint) && result.getCut().size() <= MAX_CUT_BYTES;
    hear(loan, result, isSafe ? Facts.payloads(hint) : List.of());
    if (!isSafe) {
      jobContext.env().monitor().count("work_hints_refused", 1);
      placement.graph.want(node);
    } else if (hint.hasGraph() || node.isWanted()) {
      // Work goes on while the holder is being checked. A failure would cancel work, so it waits.
      boolean leads = hint.hasGraph() ? loan.isKept() : hint.getOutcome().hasValue();
      if (leads && !jobContext.suspects().doubts(loan.holder())) {
        hintedCut = result.getCut();
        placement.graph.hint(node, new Evidence.Hinted(hint, loan.holder()));
      }
      if (!result.getChecking() && node.isWanted()) {
        lending().press();
      }
    } else if (node.outcome() == null && !node.isOpen()) {
      lending().keepOnly(loan);
      lending().park();
      place.become(Place.State.LENT);
      believe(loan.holder(), hint.getOutcome());
      // The sooner a hint came, the likelier it is a guess. Nobody here timed an inherited loan.
      long stepMs = jobContext.times().longestMs();
      long workedMs = loan.progress().getCpuMicros() / 1000;
      long tookMs =
          loan.isAdopted()
              ? Math.max(stepMs, workedMs)
              : Math.min(jobContext.nowMs() - lending().sinceMs(), workedMs);
      if (jobContext.services().scrutiny().doubtsHint(tookMs, stepMs)) {
        placement.graph.want(node);
      }
    }
  }

  @Override
  public boolean certified(Loan loan, Certified fact, LoanMessage.Result result) {
    List<Payload> payloads = Facts.payloads(fact.fact());
    boolean mayExist = jobContext.store().markOffered(payloads);
    if (!jobContext.store().isUsable(fact)) {
      place.staysHere |= !mayExist;
      jobContext.store().add(fact, 0);
      // Its next holder must know of the repair, or it would find the same fact.
      Origin origin = jobContext.store().originOf(node.id());
      place.origin = origin == null ? place.origin : origin;
      return false;
    }
    // The stock is only the holder's word, and could hide its checkers.
    fact.voters()
        .forEach(voter ->
            jobContext.services().payloads().heldBy(jobContext.job(), payloads, voter.peer()));
    hear(loan, result, payloads);
    node.lentFor(costOf(loan), jobContext.nowMs());
    // The backups' work is not counted twice.
    lending().close(false);
    placement.graph.accept(node, fact.costing(Cost.of(loan.progress())));
    return true;
  }

  @Override
  public void vacated(Loan loan, LoanMessage.@Nullable GiveBack back) {
    if (place.state == Place.State.RUNNING) {
      return;
    }
    timed = false;
    place.waiting.vacated(
        jobContext.nowMs() - loan.sinceMs(),
        loan.silentMs(),
        back == null ? !place.staysHere : !back.getTrouble().isEmpty());
    if (back == null || back.getDeposited() || loan.mayHaveLedgers()) {
      placement.recovery.lost(place, loan, back == null);
    } else {
      place.unread = passedOn;
    }
    place.staysHere |= back != null && back.getLacksPayloads();
    if (back != null && !back.getTrouble().isEmpty() && back.getLacksPayloads()) {
      placement.graph.retract(node);
      place.lackedRoom(back.getTrouble(), false);
    } else if (back != null && !back.getTrouble().isEmpty()) {
      placement.graph.retract(node);
      // Its holder has no result to report the time with.
      jobContext
          .jobQueue()
          .attained(
              jobContext.jobQueue().attainedMicros()
                  + 1000 * (jobContext.nowMs() - loan.sinceMs()));
      place.holderTroubled(back.getTrouble());
    } else if (node.isOpen()) {
      // Its children stay, since the same cut finds them again.
      place.cut = hintedCut;
      place.unread = List.of();
      place.makeReady();
    } else if (!isParked()) {
      place.cut = hintedCut.isEmpty() ? place.cut : hintedCut;
      placement.graph.redo(node);
    }
  }

  /** The others may be waiting for each other. Only a try here has lost bytes made again. */
  @Override
  public void unserved() {
    if (place.state == Place.State.LENT && node.outcome() == null && !node.isOpen()) {
      place.staysHere = true;
      place.makeReady();
    }
  }

  @Override
  public void misled(PeerId holder) {
    jobContext.suspects().add(holder, true);
  }

  private void believe(PeerId hinter, Outcome hint) {
    if (jobContext.suspects().doubts(hinter)
        || !Hints.isSafe(hint)
        || (hint.getValue().equals(Values.TRUE) && node.isDecisive())) {
      placement.graph.want(node);
    } else {
      placement.graph.hint(node, Evidence.Hinted.of(hint, hinter));
    }
  }

  private void hear(Loan loan, LoanMessage.Result result, List<Payload> payloads) {
    jobContext.times().sawOutcome();
    jobContext.suspects().hear(result.getSuspectsList());
    jobContext
        .services()
        .payloads()
        .heard(jobContext.job(), payloads, loan.holder(), result.getStockList());
    Progress progress = result.getProgress();
    // A holder that has the lender wait for its claim has only to sit on the task to make it true.
    jobContext
        .times()
        .heard(
            Math.min(
                progress.getLongestStepMicros() / 1000, jobContext.nowMs() - lending().sinceMs()));
    if (!timed) {
      timed = true;
      Progress.Waits.Builder waits = place.waiting.take();
      waits.setTravelMs(
          Math.max(0, jobContext.nowMs() - loan.sinceMs() - Math.max(0, progress.getElapsedMs())));
      node.spent(Progress.newBuilder().setWaits(waits), jobContext.nowMs());
      node.spent(
          Progress.newBuilder()
              .setSpanMicros(progress.getSpanMicros())
              .setWaits(progress.getWaits()),
          jobContext.nowMs());
    }
  }

  private static Progress.Builder costOf(Loan loan) {
    Progress.Builder cost = Progress.newBuilder();
    Tally.add(cost, loan.progress());
    return cost;
  }
}
