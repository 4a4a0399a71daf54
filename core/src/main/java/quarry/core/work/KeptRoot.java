package quarry.core.work;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.checks.NondeterminismTally;
import quarry.core.cores.JobQueue;
import quarry.core.cores.Slots;
import quarry.core.facts.Certified;
import quarry.core.facts.FactSources;
import quarry.core.facts.FactStore;
import quarry.core.facts.Provenance;
import quarry.core.graph.Tally;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.loans.BackupDeadline;
import quarry.core.loans.LendableTask;
import quarry.core.loans.Loan;
import quarry.core.loans.TaskLoans;
import quarry.core.members.Members;
import quarry.core.members.RuntimeCensus;
import quarry.core.payloads.Payloads;
import quarry.core.placement.JobContext;
import quarry.core.placement.Offering;
import quarry.core.placement.Reports;
import quarry.core.placement.Retries;
import quarry.core.placement.WaitReasons;
import quarry.core.work.OutcomeGate.Verdict;
import quarry.model.Hash;
import quarry.wire.Discord;
import quarry.wire.Fact;
import quarry.wire.LoanMessage;
import quarry.wire.Origin;
import quarry.wire.Payload;
import quarry.wire.Progress;
import quarry.wire.WorkMessage;

/**
 * A keeper's side of one job's root. The first keeper that is there lends it, and the others adopt
 * that loan. None is a coordinator: each lends the root itself if those before it do not.
 */
final class KeptRoot implements LendableTask, Offering {
  private static final int MAX_FALSE_LEADS = 3;
  private static final int MAX_FORMERS = 8;
  private static final int PART_LEVELS = 2;
  private static final int WATCHFUL_KEEPERS = 2;
  private static final long VALUE_WATCH_MS = 5_000;
  private static final int VACANT_OFFER_TICKS = 3;
  private static final int BACKUP_OFFER_TICKS = 30;

  /** Keepers speak of a root one step more seldom for each such time without a loss. */
  private static final long STIRRED_MS = 15_000;

  /** With so few peers that saves little, and cost chains work: see lone-checker-leaves-gaps.md. */
  private static final int SMALL_GRID = 64;

  /** A keeper that was cut off has learnt by then what became of its seat. */
  private static final long REJOINING_MS = 120_000;

  /** In this order, except that an outcome which is unserved or discredited is sought again. */
  private sealed interface State {}

  private record Lending() implements State {}

  private sealed interface Returned extends State {
    Payloads.Hold payloads();
  }

  private record Fetching(Payloads.Hold payloads) implements Returned {}

  /** The outcome's payloads are here, apart from any that the disk has no room for. */
  private record Finished(Payloads.Hold payloads, Fact outcome, List<Payload> roomless)
      implements Returned {}

  private record Closed() implements State {}

  private final JobGate gate;
  private final Quarantine quarantine;
  private final Runnable onVerdict = this::askGate;
  private final JobContext.Services services;
  private final Env env;
  private final JobQueue jobQueue;
  private final Provenance provenance;
  private final Predicate<JobQueue> isAccepting;
  private final TaskLoans lending;
  private final RootHolders holders;
  private final LendingTurn turn;
  private final Retries retries = new Retries();
  private final NondeterminismTally discords;
  private final RootStatus status;
  private final RootCosts costs;
  private final SlowReasons slowReasons;
  private final RecentPace recentPace = new RecentPace();
  private final Hash rootId;

  /** Those who have lost their seats. Each may name one rival. */
  private final Lru<PeerId, Boolean> formers = new Lru<>(MAX_FORMERS);

  private List<PeerId> committee = List.of();
  private Consumer<Fact> certified = _ -> {};
  private Runnable changed = () -> {};
  private State state = new Lending();
  private List<LoanMessage.Ticket> lost = List.of();
  private List<Payload> unserved = List.of();

  /** Of the last outcome that was voided. */
  private @Nullable Origin origin;

  /** What had been done for it. Its parts come back with no account of their own. */
  private @Nullable Progress voided;

  private Progress last = Progress.getDefaultInstance();
  private BackupDeadline.Due due = BackupDeadline.Due.NOTHING;
  private boolean onOffer;
  private boolean isResumed;
  private boolean hasBeenHeld;
  private long retryAtMs;
  private long lostMs;

  /** When this keeper or another last had no holder for it. */
  private long stirredMs;

  /** When it last found half of the keepers gone. */
  private long cutOffMs = Long.MIN_VALUE;

  private long askAgainMs = Long.MAX_VALUE;
  private int vacantTicks;

  /** For how long it has been offered to any core. */
  private int offeredTicks;

  private int falseLeads;
  private int holdersLost;
  private int unannouncedTicks;
  private int told;
  private final StartupDetector startupDetector;

  KeptRoot(
      JobContext.Services services,
      Provenance provenance,
      JobGate gate,
      Quarantine quarantine,
      Predicate<JobQueue> isAccepting,
      StartupDetector startupDetector,
      Job job) {
    this.startupDetector = startupDetector;
    this.services = services;
    this.provenance = provenance;
    this.isAccepting = isAccepting;
    env = services.env();
    jobQueue = services.scheduler().open(job);
    discords = new NondeterminismTally(env, services.standing().members(), job);
    this.gate = gate;
    this.quarantine = quarantine;
    gate.setHasRoot(true);
    rootId = job.rootId();
    status = new RootStatus(env.clock());
    costs = new RootCosts(env.clock().nowMs());
    slowReasons = new SlowReasons(env.clock().nowMs());
    lending = services.lender().lending(this);
    holders = new RootHolders(env.clock(), services.standing(), lending, job.collusion());
    turn = new LendingTurn(env.clock(), job.collusion(), () -> tellOthers(ByteString.EMPTY));
    retryAtMs = env.clock().nowMs();
    stirredMs = retryAtMs;
  }

  void setKeepers(List<PeerId> committee, Consumer<Fact> certified) {
    for (PeerId keeper : this.committee) {
      if (!committee.contains(keeper)) {
        formers.put(keeper, true);
      }
    }
    this.committee = committee;
    this.certified = certified;
    askGate();
  }

  /** {@code changed} runs when {@link #isVacant} or {@link #isOverdue} may be about to change. */
  void start(boolean resumed, Runnable changed) {
    this.changed = changed;
    isResumed = resumed;
    lending.setHasHistory(resumed || !job().body().getResumes().isEmpty());
    if (resumed) {
      tellOthers(ByteString.EMPTY);
      quarantine.catchUp();
    } else if (rank() == 0) {
      putOnOffer();
    } else {
      tell(committee.getFirst(), ByteString.EMPTY);
    }
  }

  /**
   * After a split, has the others' holder take this keeper's over. A release would end its work.
   */
  void bequeath(List<PeerId> successors) {
    if (!wasCutOff()) {
      return;
    }
    for (Loan loan : lending.loans().stream().filter(Loan::hasSpawned).limit(1).toList()) {
      var message = LoanMessage.newBuilder();
      message.getRootBuilder().setJobId(job().id().bytes()).setRival(loan.asTicket());
      successors.stream()
          .filter(committee::contains)
          .limit(WATCHFUL_KEEPERS)
          .forEach(keeper -> WorkMessages.send(env, keeper, message));
      lending.releaseAfter(loan, Timings.LATE_NEWS_MS);
    }
  }

  void close() {
    State before = state;
    state = new Closed();
    gate.setHasRoot(false);
    lending.close(false);
    services.scheduler().close(jobQueue);
    if (before instanceof Returned returned) {
      returned.payloads().release();
    }
  }

  /** Whether it has neither a holder nor an outcome. */
  boolean isVacant() {
    return state instanceof Lending && lending.loans().isEmpty();
  }

  /** Whether it is to be lent, although it has a holder. */
  boolean isOverdue() {
    return onOffer || due != BackupDeadline.Due.NOTHING;
  }

  /** Whether it has a holder, and none has said that it has a core. */
  boolean isStarved() {
    return !lending.loans().isEmpty()
        && lending.loans().stream().allMatch(loan -> loan.progress().getRunning() == 0);
  }

  /** Whether thieves have had their time to come for it. A root with no holder cannot wait long. */
  boolean isPassedOver() {
    return offeredTicks >= (isVacant() ? VACANT_OFFER_TICKS : BACKUP_OFFER_TICKS);
  }

  /** Whether this machine has the job's runtime and memory. */
  boolean fitsHere() {
    return env.workers().canRun(job());
  }

  boolean isFirst() {
    return rank() == 0;
  }

  Progress progress() {
    Progress.Builder sum = Progress.newBuilder();
    if (lending.loans().isEmpty()) {
      // Between two holders, what the last one finished still stands.
      Tally.add(sum, last);
      if (state instanceof Lending && !retries.reason().isEmpty()) {
        sum.setWaitReason(retries.describe(rootId, job().body().getRoot()));
      }
      status.explain(sum, false, () -> shortOfRuntime().orElseGet(this::whyUnheld));
    } else {
      Loan loan =
          lending.loans().stream()
              .max(Comparator.comparingLong(it -> it.progress().getCpuMicros()))
              .orElseThrow();
      last = loan.progress().getTasksDone() > 0 ? loan.progress() : last;
      sum.setMsSinceProgress(loan.progress().getMsSinceProgress());
      Reports.add(sum, rootId, job().body().getRoot(), loan, PART_LEVELS);
      if (sum.getTasksDone() == 0) {
        Tally.add(sum, last);
      }
      status.explain(
          sum, renewalTicks() > 1, () -> shortOfRuntime().orElseGet(() -> RootStatus.held(loan)));
      sum.setSlowReason(
          slowReasons.of(
              sum,
              loan.progress().getRivals(),
              sum.getReady() > 0 && services.scheduler().hasSibling(job()),
              services.standing().members().size(),
              env.clock().nowMs()));
    }
    if (voided != null) {
      long againMicros = sum.getCpuMicros();
      Tally.add(
          sum.clearTasksDone().clearWorkDone().clearWorkRegained().setReworkCpuMicros(againMicros),
          voided);
    }
    costs.addTo(sum, state instanceof Lending && lending.loans().isEmpty(), env.clock().nowMs());
    sum.setWorkPerSecond(recentPace.perSecond(sum, env.clock().nowMs()));
    if (state instanceof Lending) {
      status.keepSpentTime(sum);
    }
    return sum.setSpanMicros(
            Math.max(last.getSpanMicros(), voided == null ? 0 : voided.getSpanMicros()))
        .setRecoveries(sum.getRecoveries() + holdersLost)
        .setWaits(last.getWaits())
        // A peer that has moved on may not have said so yet.
        .setPeersAtWork(Math.min(sum.getPeersAtWork(), services.standing().members().size()))
        .build();
  }

  void receive(Identity from, LoanMessage.Root message) {
    if (message.hasRival()) {
      if (formers.remove(from.peer()) != null && state instanceof Lending) {
        lending.mergeWith(message.getRival());
      }
      return;
    } else if (!committee.contains(from.peer()) || !(state instanceof Lending)) {
      return;
    } else if (message.getHolder().isEmpty()) {
      stirredMs = message.getHasNone() ? env.clock().nowMs() : stirredMs;
      lending.loans().stream()
          .findFirst()
          .ifPresent(loan -> tell(from.peer(), loan.holder().bytes()));
      return;
    }
    PeerId holder = PeerId.from(message.getHolder());
    if (message.getOnTime() && lending.loans().stream().anyMatch(Loan::isConfirmed)) {
      turn.object(from.peer());
    }
    if (services.standing().isGone(job(), holder)) {
      // Honest keepers name a dead holder for a while. That must not use up the false leads.
      return;
    } else if (lending.loans().isEmpty()) {
      // In a full grid no thief may come, and status would stand still without one more lead.
      if (falseLeads >= MAX_FALSE_LEADS && env.clock().nowMs() - lostMs < Timings.LASTING_MS) {
        return;
      }
      adopt(holder);
    } else if (!lending.isHeldBy(holder)) {
      // A backup, or the other side of a split.
      boolean isSenior = committee.indexOf(from.peer()) < committee.indexOf(env.self().peer());
      if (lending.isFull()
          || lending.hasJustHandedOver(holder)
          || !((isSenior && holders.mayReplace(holder)) || lending.isLate(pace(0)))) {
        return;
      }
      adopt(holder);
      lending.merge();
    }
    holders.named(holder);
    due(due);
  }

  void hear(PeerId from, WorkMessage.Total total) {
    if (committee.contains(from) || lending.isHeldBy(from)) {
      costs.hear(total);
    }
  }

  /** For the other keepers, who may not have followed every holder. */
  List<WorkMessage.Total> totals() {
    return costs.totals(job().id().bytes());
  }

  void hear(Discord discord) {
    Certified failure = discords.hear(discord, committee);
    if (failure != null && state instanceof Lending) {
      end(failure, env.self().peer());
    }
  }

  /** Returns how many messages it has sent to other keepers. */
  int tick() {
    int before = told;
    if (!(state instanceof Closed)) {
      review();
    }
    return told - before;
  }

  private void review() {
    Progress progress = progress();
    jobQueue.attained(progress.getCpuMicros());
    quarantine.tick(progress);
    offeredTicks = onOffer || due == BackupDeadline.Due.ANY_CORE ? offeredTicks + 1 : 0;
    if (state instanceof Returned || env.clock().nowMs() < retryAtMs) {
      return;
    } else if (!lending.loans().isEmpty()) {
      announce();
      if (due == BackupDeadline.Due.ANY_CORE
          && services.scheduler().slots().yieldsTo(jobQueue)
          && wouldTake()) {
        lend(env.self(), false);
      }
    } else if (onOffer
        || (!isGridReturning() && vacantTicks++ >= Timings.KEEPER_STAGGER_TICKS * rank())) {
      lending.setHasHistory(true);
      askAgain();
      putOnOffer();
    } else if (isResumed || hasBeenHeld) {
      tellOthers(ByteString.EMPTY);
    } else {
      // In a full grid many new roots wait, and whoever lends one tells all its keepers.
      tell(committee.getFirst(), ByteString.EMPTY);
    }
  }

  /** A holder obeys two keepers, so a backup that has not taken over needs a follower. */
  private void announce() {
    Loan newest = lending.loans().getLast();
    boolean lacksFollower = lending.loans().size() > 1 && !newest.isAdopted();
    if (++unannouncedTicks
        < (lacksFollower ? Timings.MERGE_TICKS : stretch() * Timings.ANNOUNCE_TICKS)) {
      return;
    }
    unannouncedTicks = 0;
    long gone = committee.stream().filter(it -> services.standing().isGone(job(), it)).count();
    cutOffMs = 2 * gone >= committee.size() ? env.clock().nowMs() : cutOffMs;
    if ((lacksFollower || rank() == 0) && newest.isConfirmed()) {
      tellOthers(newest.holder().bytes());
    }
  }

  private boolean wasCutOff() {
    return cutOffMs > env.clock().nowMs() - REJOINING_MS;
  }

  /** How many times more seldom keepers speak of a root whose one holder nobody misses. */
  private int stretch() {
    long quietMs = lending.loans().size() == 1 ? env.clock().nowMs() - stirredMs : 0;
    boolean pays = services.standing().members().size() > SMALL_GRID;
    return pays ? Math.clamp(quietMs / STIRRED_MS, 1, Timings.QUIET_ROOT_STRETCH) : 1;
  }

  @Override
  public JobQueue jobQueue() {
    return jobQueue;
  }

  @Override
  public int tasks() {
    return (onOffer || due == BackupDeadline.Due.ANY_CORE) && !turn.isAwaited() ? 1 : 0;
  }

  @Override
  public int backups() {
    return !onOffer && due == BackupDeadline.Due.AN_IDLE_CORE && !turn.isAwaited() ? 1 : 0;
  }

  @Override
  public int unheld() {
    return onOffer ? tasks() : 0;
  }

  @Override
  public boolean lend(Identity thief, boolean orBackup) {
    if (tasks() + (orBackup ? backups() : 0) == 0
        || holders.isResting(thief.peer())
        || ((!onOffer || retries.any()) && lending.refuses(thief.peer()))
        || !turn.claim(rank())) {
      return false;
    }
    changed.run();
    turn.end();
    onOffer = false;
    vacantTicks = 0;
    offeredTicks = 0;
    holders.lent();
    lending.lend(thief.peer(), lost);
    lost = List.of();
    tellOthers(thief.peer().bytes());
    return true;
  }

  @Override
  public Job job() {
    return jobQueue.job();
  }

  @Override
  public Hash taskId() {
    return rootId;
  }

  @Override
  public LoanMessage.Terms terms() {
    return LoanMessage.Terms.newBuilder()
        .setCertify(true)
        .setRenewalTicks(renewalTicks())
        .setAttainedMicros(jobQueue.attainedMicros())
        .build();
  }

  @Override
  public LoanMessage.Lend.Builder offer() {
    var lend =
        LoanMessage.Lend.newBuilder()
            .setTask(job().body().getRoot())
            .addAllUnserved(unserved)
            .setAfterSplit(wasCutOff())
            .setTroubled(!retries.reason().isEmpty());
    return origin == null ? lend : lend.setOrigin(origin);
  }

  @Override
  public boolean isParked() {
    return false;
  }

  /** Whichever of the first two lies, a true report is fresh. */
  @Override
  public int renewalTicks() {
    return rank() < WATCHFUL_KEEPERS ? 1 : stretch() * Timings.LATER_KEEPERS_TICKS;
  }

  @Override
  public BackupDeadline.Pace pace() {
    return pace(rank());
  }

  @Override
  public void due(BackupDeadline.Due now) {
    // Long steps free many cores at once, long after every keeper's turn has come. Only one offers.
    boolean leavesIt =
        now == BackupDeadline.Due.AN_IDLE_CORE
            && 1000 * pace(0).stepMs() >= Timings.LONG_CHECK_MICROS
            && rank() > 0;
    // The other keepers have no room to follow one more backup, so it would get no warrant.
    leavesIt |=
        now == BackupDeadline.Due.AN_IDLE_CORE
            && lending.isFull()
            && lending.loans().stream().anyMatch(it -> it.hasSpawned() || it.isChecking());
    BackupDeadline.Due before = due;
    due = holders.review() || leavesIt ? BackupDeadline.Due.NOTHING : now;
    if (due != before) {
      jobQueue.changed();
    }
    changed.run();
    if (hasHolderOnTime()) {
      turn.end();
    }
  }

  @Override
  public void hinted(Loan loan, LoanMessage.Result result) {}

  @Override
  public boolean certified(Loan loan, Certified fact, LoanMessage.Result result) {
    if (!fact.fact().hasOutcome()) {
      return false;
    } else if (!provenance.isFitForUse(job(), fact)) {
      origin = FactSources.originOf(fact.fact());
      return false;
    }
    last = loan.progress();
    List<Payload> named = fact.fact().getOutcome().getPayloadsList();
    fact.voters().forEach(voter -> services.payloads().heldBy(job(), named, voter.peer()));
    services.payloads().heard(job(), named, loan.holder(), result.getStockList());
    // A repair may have run none of the job's long steps.
    long stepMicros =
        Math.max(last.getLongestStepMicros(), voided == null ? 0 : voided.getLongestStepMicros());
    gate.hold(fact.fact(), last.toBuilder().setLongestStepMicros(stepMicros).build());
    end(fact, loan.holder());
    return true;
  }

  @Override
  public void vacated(Loan loan, LoanMessage.@Nullable GiveBack back) {
    long nowMs = env.clock().nowMs();
    last = loan.progress().getTasksDone() > 0 ? loan.progress() : last;
    due = BackupDeadline.Due.NOTHING;
    changed.run();
    hasBeenHeld = true;
    holdersLost += back == null && loan.isConfirmed() ? 1 : 0;
    lending.setHasHistory(true);
    lost = back == null || back.getDeposited() ? List.of(loan.asTicket()) : List.of();
    if (back != null && !back.getTrouble().isEmpty()) {
      failed(loan.holder(), back.getTrouble());
    }
    // A holder that another keeper named, and that did not last, soon earns that keeper no more
    // time.
    falseLeads =
        loan.isConfirmed() && nowMs - loan.sinceMs() >= Timings.LASTING_MS ? 0 : falseLeads + 1;
    lostMs = nowMs;
    stirredMs = nowMs;
    offeredTicks = 0;
    askAgainMs = nowMs + Timings.TICK_MS;
    vacantTicks = loan.isConfirmed() && falseLeads < MAX_FALSE_LEADS ? 0 : vacantTicks;
    // Every keeper hears of it, and only the first must lend the root again.
    if (rank() == 0 && retryAtMs <= nowMs && (loan.isConfirmed() || !loan.isAdopted())) {
      onOffer = true;
      if (!loan.holder().equals(env.self().peer())) {
        putOnOffer();
      }
    }
  }

  @Override
  public void unserved() {}

  @Override
  public void misled(PeerId holder) {}

  private void failed(PeerId holder, String why) {
    if (holders.failed(holder, why)) {
      retryAtMs = env.clock().nowMs() + retries.failed(why);
    } else {
      retries.note(why);
    }
  }

  private void end(Certified fact, PeerId holder) {
    changed.run();
    due = BackupDeadline.Due.NOTHING;
    onOffer = false;
    lending.close(false);
    List<Payload> named = fact.fact().getOutcome().getPayloadsList();
    Payloads.Hold payloads =
        services.payloads().fetch(job(), named, fetched -> fetched(fact, holder, fetched));
    state =
        state instanceof Finished earlier
            ? new Finished(payloads, earlier.outcome, earlier.roomless)
            : new Fetching(payloads);
  }

  private void fetched(Certified fact, PeerId holder, Payloads.Fetched fetched) {
    Payloads.Hold payloads = ((Returned) state).payloads();
    List<Payload> roomless =
        services.payloads().lackedRoomFor(fetched.missing()) ? fetched.missing() : List.of();
    if (!roomless.isEmpty()) {
      // Running the job again would make no room. The keeper looks for heirs that have some.
      env.clock().after(Timings.NO_ROOM_MS, () -> fetchAgain(fact, holder));
    }
    if (fetched.missing().isEmpty() || !roomless.isEmpty()) {
      if (state instanceof Finished earlier) {
        state = new Finished(payloads, earlier.outcome, roomless);
      } else {
        // Stamping it anew cuts padded sources down.
        Fact outcome = provenance.stamp(job(), fact, List.of(fact)).fact();
        state = new Finished(payloads, outcome, roomless);
        askGate();
      }
      if (roomless.isEmpty() && fact.fact().getOutcome().getPayloadsCount() > 0) {
        watchValue(payloads, fact, holder);
      }
    } else {
      // A fact whose bytes nobody serves counts as absent. The next holder is told, or it would
      // find the same fact.
      unserved = fetched.missing();
      dropOutcome(payloads);
      failed(holder, "the result's data was at no peer that answered");
    }
  }

  private void askGate() {
    if (!(state instanceof Finished finished)) {
      return;
    }
    Verdict verdict = gate.judge(finished.outcome, last, onVerdict);
    if (verdict == Verdict.VOID && finished.roomless.isEmpty()) {
      env.monitor().discredited(job(), job().body().getRoot());
      env.monitor().event("audits_outcomes_dropped", "job " + job().id());
      origin = FactSources.originOf(finished.outcome);
      if (origin != null) {
        voided = progress();
        last = Progress.newBuilder().setLongestStepMicros(voided.getLongestStepMicros()).build();
      }
      dropOutcome(finished.payloads);
    } else if (verdict != Verdict.WAIT) {
      tellKeeper(finished.outcome);
    }
  }

  private void dropOutcome(Payloads.Hold payloads) {
    payloads.release();
    state = new Lending();
    lending.setHasHistory(true);
  }

  /** The disk may lose the value's last copy before the end is decided. */
  private void watchValue(Payloads.Hold payloads, Certified fact, PeerId holder) {
    if (!(state instanceof Finished finished && finished.payloads.equals(payloads))) {
      return;
    } else if (services.payloads().missingBytes(fact.fact().getOutcome().getPayloadsList()) > 0) {
      fetchAgain(fact, holder);
    } else {
      env.clock().after(VALUE_WATCH_MS, () -> watchValue(payloads, fact, holder));
    }
  }

  private void fetchAgain(Certified fact, PeerId holder) {
    if (state instanceof Finished earlier) {
      end(fact, holder);
      earlier.payloads.release();
    }
  }

  /** Later, since the keeper may well drop the job in answer. */
  private void tellKeeper(Fact outcome) {
    env.clock()
        .after(
            0,
            () -> {
              if (!(state instanceof Closed)) {
                certified.accept(outcome);
              }
            });
  }

  private void adopt(PeerId holder) {
    changed.run();
    onOffer = false;
    lost = List.of();
    lending.adopt(
        new FactStore.Holder(
            holder, null, lending.sinceMs(), lending.placedMs(), FactStore.Title.LENT),
        false);
    lending.press();
  }

  /** In a full grid no thief may come, and word of a holder may have been lost or disbelieved. */
  private void askAgain() {
    long nowMs = env.clock().nowMs();
    if (nowMs >= askAgainMs) {
      askAgainMs = nowMs + (nowMs - lostMs);
      tellOthers(ByteString.EMPTY);
    }
  }

  /** After a power cut, a job that started at once would find most of its homes still down. */
  private boolean isGridReturning() {
    return isResumed && startupDetector.areUnderWay();
  }

  /** Takes the root here if this peer would, since that is soonest; otherwise it awaits a thief. */
  private void putOnOffer() {
    onOffer = true;
    Slots slots = services.scheduler().slots();
    if (wouldTake() && (slots.waitMs() <= Timings.ROOT_WAIT_MS || slots.yieldsTo(jobQueue))) {
      lend(env.self(), false);
    }
  }

  private boolean wouldTake() {
    return fitsHere() && isAccepting.test(jobQueue) && job().reliesOn(env.self(), env.trust());
  }

  /** Nothing can be certified then, whatever else the job's holders are waiting for. */
  private Optional<String> shortOfRuntime() {
    if (job().runtime().isEmpty() || state instanceof Returned) {
      return Optional.empty();
    }
    int needed = Math.max(2, job().collusion() + 1);
    Members members = services.standing().members();
    long having = RuntimeCensus.countUpTo(needed, env, members, job().runtime());
    return having >= needed || (having > 0 && services.standing().isAlone())
        ? Optional.empty()
        : Optional.of(
            "it needs %d members with its runtime, %s, and its keeper finds %d"
                .formatted(needed, job().runtime(), having));
  }

  private String whyUnheld() {
    return switch (state) {
      case Finished finished when !finished.roomless.isEmpty() ->
          "it has its result, and the keeper that says so has no room on its disk for %d MB of it"
              .formatted(WaitReasons.megabytes(finished.roomless));
      case Finished _ when quarantine.isHolding() -> quarantine.reason();
      case Finished _ -> "it has its result, and its keepers have yet to agree on its end";
      case Fetching _ -> "its keepers are fetching its result";
      case Lending _ when !onOffer && isGridReturning() ->
          "the grid is starting again, and more peers are coming back with its finished work";
      case Lending _, Closed _ -> RootStatus.untaken(services.scheduler().obstacles(), jobQueue);
    };
  }

  private boolean hasHolderOnTime() {
    return lending.loans().stream().anyMatch(Loan::isConfirmed) && !lending.isLate(pace(0));
  }

  private BackupDeadline.Pace pace(int rank) {
    long stepMs =
        Math.clamp(last.getLongestStepMicros() / 1000, 0, env.clock().nowMs() - lending.sinceMs());
    return new BackupDeadline.Pace(
        stepMs, jobQueue.attainedMicros(), rank * Timings.KEEPER_STAGGER_MS);
  }

  /** How many keepers before this one seem to be there. */
  private int rank() {
    return (int)
        committee.stream()
            .takeWhile(keeper -> !keeper.equals(env.self().peer()))
            .filter(keeper -> !services.standing().isGone(job(), keeper))
            .count();
  }

  private void tellOthers(ByteString holder) {
    committee.stream()
        .filter(keeper -> !keeper.equals(env.self().peer()))
        .forEach(keeper -> tell(keeper, holder));
  }

  private void tell(PeerId keeper, ByteString holder) {
    var message = LoanMessage.Root.newBuilder().setJobId(job().id().bytes()).setHolder(holder);
    // A second run of a first step needs no follower.
    message.setOnTime(hasHolderOnTime() && lending.loans().stream().anyMatch(Loan::hasSpawned));
    message.setHasNone(lending.loans().isEmpty());
    told++;
    WorkMessages.send(env, keeper, LoanMessage.newBuilder().setRoot(message));
  }
}
