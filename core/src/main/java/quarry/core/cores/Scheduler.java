package quarry.core.cores;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Facts;
import quarry.core.graph.ValueRoom;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Workers;
import quarry.core.payloads.Payloads;
import quarry.model.Hash;
import quarry.wire.Payload;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/**
 * The one run queue, for steps and checks. No core idles while there is something that it may run.
 * {@link RunOrder} says what goes first, and {@link CoreClaim} what pauses for it.
 */
public final class Scheduler {
  /** How far into one job's queue to look for a turn that can start. */
  private static final int LOOKAHEAD = 8;

  /** After a loan that has spawned, it takes so many that do not to show that they are brief. */
  private static final int BRIEF_LOANS = 4;

  private final Env env;
  private final Payloads payloads;
  private final Runnable settle;
  private final Slots slots;
  private final HeapBudget heapBudget;
  private final Tenancy tenancy;
  private final NoCoreReasons obstacles;
  private final TroubledTasks troubled;
  private final Standoffs standoffs;
  private final Map<Hash, JobQueue> accounts = new LinkedHashMap<>();
  private ToLongFunction<OwnerId> rank = _ -> 0;
  private Predicate<JobQueue> isThrottled = _ -> false;
  private InputFetcher inputFetcher;
  private long serial;
  private int fetching;

  /** {@code settle} ends each event that begins here. It must call {@link #fill}. */
  public Scheduler(Env env, Payloads payloads, Runnable settle) {
    this.env = env;
    this.payloads = payloads;
    this.settle = settle;
    inputFetcher = payloads::fetchFiles;
    slots = new Slots(env.clock(), env.workers());
    heapBudget = new HeapBudget(env.workers(), env.clock(), slots);
    tenancy =
        new Tenancy(
            env.clock(), env.workers().tenants(), slots, accounts.values(), this::wantsCore);
    standoffs = new Standoffs(accounts, env.clock());
    troubled = new TroubledTasks(env.clock());
    obstacles =
        new NoCoreReasons(slots, heapBudget, env.workers(), account -> isThrottled.test(account));
  }

  public NoCoreReasons obstacles() {
    return obstacles;
  }

  public TroubledTasks troubled() {
    return troubled;
  }

  public Standoffs standoffs() {
    return standoffs;
  }

  public Slots slots() {
    return slots;
  }

  /** A free core serves the researcher of the lowest rank. */
  public void rankBy(ToLongFunction<OwnerId> rank) {
    this.rank = rank;
  }

  public void fetchInputsBy(InputFetcher fetcher) {
    inputFetcher = fetcher;
  }

  /** Holds back the ordinary turns of the accounts that pass the test. */
  public void throttleBy(Predicate<JobQueue> isThrottled) {
    this.isThrottled = isThrottled;
  }

  /** Pair it with {@link #close}, once the account has no turns. */
  public JobQueue open(Job job) {
    JobQueue account = accounts.computeIfAbsent(job.id(), _ -> newAccount(job));
    account.users++;
    return account;
  }

  private JobQueue newAccount(Job job) {
    JobQueue account = new JobQueue(job, serial++, env.clock());
    for (JobQueue other : accounts.values()) {
      if (other.job.owner().equals(job.owner())) {
        account.isLatest &= job.body().getCreatedMs() >= other.job.body().getCreatedMs();
        other.isLatest &= other.job.body().getCreatedMs() >= job.body().getCreatedMs();
      }
    }
    return account;
  }

  public void close(JobQueue account) {
    if (--account.users == 0) {
      accounts.remove(account.job.id());
      heapBudget.closed(account);
    }
  }

  /** Whether another job of the same researcher is run, checked or kept here. */
  public boolean hasSibling(Job job) {
    return accounts.values().stream()
        .anyMatch(it -> it.job.owner().equals(job.owner()) && !it.job.id().equals(job.id()));
  }

  /** The free slots that no turn is fetching payloads for. */
  public int idleSlots() {
    return Math.max(0, slots.free() - fetching);
  }

  /** See {@link JobQueue#speed}. */
  public long speedOn(Hash job) {
    JobQueue jobQueue = accounts.get(job);
    return jobQueue == null ? 0 : jobQueue.speed;
  }

  /** The busy slots that a loan of the job would get at once. None if another job's step waits. */
  public int slotsYieldingTo(Hash job) {
    for (JobQueue other : accounts.values()) {
      if (!other.queue.isEmpty() && (other.hasOwnTurns() || !other.job.id().equals(job))) {
        return 0;
      }
    }
    JobQueue account = accounts.get(job);
    return account == null ? 0 : slots.checksYieldingTo(account);
  }

  /** Whether a job that has had so much has a worker here, or may have one now. */
  public boolean admits(OwnerId researcher, long attainedMicros) {
    return tenancy.admits(researcher, attainedMicros);
  }

  /** Whether a step of the researcher's would wait for no worker's start. */
  public boolean isWarm(OwnerId researcher) {
    return tenancy.isWarm(researcher);
  }

  /** The most that a job may declare, if its step is to start now. */
  public int freeMib() {
    return heapBudget.freeMib();
  }

  /** Whether the job may open a graph that takes so much of this peer's own heap. */
  public boolean hasRoomForGraph(JobQueue account, long bytes) {
    return new GraphRoom(accounts.values(), env.heap(), standoffs, account).fitsGraph(bytes);
  }

  public ValueRoom valueRoomOf(JobQueue account) {
    return new GraphRoom(accounts.values(), env.heap(), standoffs, account);
  }

  /** This machine could not do a task of the job, and asks for no more for a while. */
  public void cramp(JobQueue account) {
    heapBudget.cramp(account);
  }

  /** Those of the jobs here that have no room for another step. */
  public List<Job> withoutRoom() {
    return heapBudget.withoutRoom(accounts.values());
  }

  /** Whether the job's next step waits for memory, and is the first to get it. */
  public boolean isMakingRoomFor(JobQueue account) {
    return heapBudget.isKeptFor(account);
  }

  /** Whether the job's next step waits for memory, and is not. */
  public boolean isCrowdedOut(JobQueue account) {
    return !heapBudget.admits(account) && !heapBudget.isKeptFor(account);
  }

  public QueuedStep queue(QueuedStep queuedStep) {
    queuedStep.serial = serial++;
    if (!queuedStep.errand.isMovable() && lacksPayloads(queuedStep)) {
      fetch(queuedStep);
    } else {
      queuedStep.account.queue.add(queuedStep);
    }
    return queuedStep;
  }

  /** Starts a queued turn whose step the worker has begun, unless its memory is another's. */
  public void carryOn(QueuedStep queuedStep) {
    if (queuedStep.account.queue.contains(queuedStep)
        && !lacksPayloads(queuedStep)
        && !heapBudget.isKeptFrom(queuedStep.account)) {
      queuedStep.account.queue.remove(queuedStep);
      start(queuedStep);
    }
  }

  /** Whether a free core would go to this turn. */
  public boolean isNext(QueuedStep turn) {
    return turn.account.queue.contains(turn)
        && firstOf(turn.account) == turn
        && turn
            == first(
                accounts.values().stream()
                    .filter(it -> !it.queue.isEmpty())
                    .map(this::firstOf)
                    .filter(Objects::nonNull)
                    .toList());
  }

  /** Pauses a running step and frees its slot, or lets it go on. */
  public void setResting(QueuedStep queuedStep, boolean resting) {
    queuedStep.resting = resting;
  }

  /**
   * Frees a running step's slot and leaves it only a core that nothing else wants, or ends that.
   */
  public void setSpare(QueuedStep queuedStep, boolean spare) {
    queuedStep.spare = spare;
  }

  /**
   * Has a running step cancelled once another lacks memory, and then says how long it ran. Null
   * ends that.
   */
  public void setEvictable(QueuedStep queuedStep, @Nullable LongConsumer evictedAfterMicros) {
    queuedStep.evicted = evictedAfterMicros;
  }

  public void cancel(QueuedStep queuedStep) {
    queuedStep.account.queue.remove(queuedStep);
    if (queuedStep.step != null) {
      queuedStep.step.cancel();
    }
    end(queuedStep);
  }

  /** Starts all that can start. Every event ends with this, mostly in cold caches: hence loops. */
  public void fill() {
    evict();
    for (QueuedStep next = next(); next != null; next = next()) {
      next.account.queue.remove(next);
      if (lacksPayloads(next)) {
        fetch(next);
      } else {
        if (slots.free() == 0) {
          next.express = fitsExpress(next);
          next.favoured = next.kind == QueuedStep.Kind.CHECK || slots.outranksAny(next.account);
          if (!next.express && next.errand.isAwaited()) {
            slots.pauseCheckOf(next.account);
          }
        }
        start(next);
      }
    }
    slots.takeTurns();
    tenancy.startSpareIfIdle();
  }

  private void evict() {
    for (QueuedStep step; (step = heapBudget.toEvict(accounts.values(), this::firstOf)) != null; ) {
      long micros = 1000 * step.ranMs(env.clock().nowMs());
      cancel(step);
      Objects.requireNonNull(step.evicted).accept(micros);
    }
  }

  private @Nullable QueuedStep next() {
    heapBudget.review(accounts.values(), this::firstOf, this::first);
    boolean free = slots.free() > 0;
    List<QueuedStep> startable = new ArrayList<>(0);
    for (JobQueue account : accounts.values()) {
      QueuedStep queuedStep = account.queue.isEmpty() ? null : next(account, free);
      if (queuedStep != null) {
        startable.add(queuedStep);
      }
    }
    return first(startable);
  }

  /** The queue is not empty. */
  private @Nullable QueuedStep firstOf(JobQueue account) {
    QueuedStep queuedStep = account.queue.first();
    return queuedStep.kind == QueuedStep.Kind.ORDINARY && isThrottled.test(account)
        ? null
        : queuedStep;
  }

  private @Nullable QueuedStep next(JobQueue account, boolean free) {
    if (!heapBudget.admits(account)
        || !tenancy.admits(account.job.owner(), account.attainedMicros())) {
      return null;
    }
    boolean hasSlot = free || slots.yieldsTo(account);
    int looked = 0;
    for (QueuedStep queuedStep : account.queue) {
      if (looked++ == LOOKAHEAD
          || (queuedStep.kind == QueuedStep.Kind.ORDINARY
              && (!hasSlot || isThrottled.test(account)))) {
        break;
      }
      boolean hasCore =
          free
              || (queuedStep.errand.isAwaited() && slots.checksYieldingTo(account) > 0)
              || (queuedStep.errand.overtakes()
                  && slots.yieldsTo(new CoreClaim.OfNeededTask(account.serial)))
              || (fitsExpress(queuedStep) && queuedStep.errand.mayRunBeside())
              || ((hasSlot
                      || (queuedStep.kind == QueuedStep.Kind.CHECK
                          && slots.yieldsToCheck(queuedStep.expectedMicros)))
                  && (queuedStep.spare || queuedStep.errand.mayDisplace()));
      // Or one idle core would draw all of a job's tasks, and their payloads, to this peer.
      boolean mayFetch = account.fetching < slots.count() && !heapBudget.isCramped(account);
      if (hasCore && queuedStep.errand.mayStart() && (mayFetch || !lacksPayloads(queuedStep))) {
        return queuedStep;
      }
    }
    return null;
  }

  private boolean wantsCore(JobQueue account) {
    return !account.queue.isEmpty() && firstOf(account) != null && heapBudget.admits(account);
  }

  private boolean fitsExpress(QueuedStep step) {
    return slots.fitsExpress(step.expectedMicros) && tenancy.isWarm(step.account.job.owner());
  }

  /** Of the steps, each of another job, the one that comes first in the {@link RunOrder}. */
  private @Nullable QueuedStep first(List<QueuedStep> steps) {
    if (steps.size() <= 1) {
      return steps.isEmpty() ? null : steps.getFirst();
    }
    List<RunOrder.Key> keys = RunOrder.keys(steps.stream().map(this::asRival).toList());
    return steps.get(keys.indexOf(Collections.min(keys)));
  }

  private RunOrder.Rival asRival(QueuedStep step) {
    JobQueue account = step.account;
    return new RunOrder.Rival(
        account.job.owner(),
        rank.applyAsLong(account.job.owner()),
        account.priority(),
        account.attainedMicros(),
        account.servedMicros(),
        slots.isSmall(account),
        account.isFresh(),
        step.kind,
        step.order,
        step.serial,
        account.serial);
  }

  private boolean lacksPayloads(QueuedStep queuedStep) {
    return queuedStep.hold == null
        && !queuedStep.payloads.isEmpty()
        && payloads.missingBytes(queuedStep.payloads) > 0;
  }

  private void fetch(QueuedStep queuedStep) {
    setFetching(queuedStep, true);
    queuedStep.errand.fetching();
    queuedStep.hold =
        payloads.fetch(
            queuedStep.account.job,
            queuedStep.payloads,
            fetched -> {
              setFetching(queuedStep, false);
              if (fetched.missing().isEmpty()) {
                queuedStep.account.queue.add(queuedStep);
              } else {
                end(queuedStep);
                if (payloads.lackedRoomFor(fetched.missing())) {
                  heapBudget.cramp(queuedStep.account);
                }
              }
              queuedStep.errand.fetched(fetched);
              settle.run();
            });
  }

  private void start(QueuedStep queuedStep) {
    Job job = queuedStep.account.job;
    if (queuedStep.hold == null && !queuedStep.payloads.isEmpty()) {
      queuedStep.hold = payloads.hold(job, queuedStep.payloads);
    }
    tenancy.makeRoomFor(job.owner());
    queuedStep.account.hasRunHere = true;
    slots.add(queuedStep);
    heapBudget.started(queuedStep.account);
    StepOrder order = queuedStep.account.leads().addTo(queuedStep.errand.start());
    queuedStep.started(
        env.workers()
            .run(job, order, report -> stepped(queuedStep, order, timed(queuedStep, report))),
        env.clock().nowMs());
    if (job.inputBytes() > 0) {
      supplyInputs(queuedStep, order);
    }
  }

  private void supplyInputs(QueuedStep queuedStep, StepOrder order) {
    Workers.Step step = Objects.requireNonNull(queuedStep.step);
    StepInputs.Listener listener =
        new StepInputs.Listener() {
          @Override
          public void waits(boolean waits) {
            queuedStep.awaitsInput = waits;
            settle.run();
          }

          @Override
          public long ranMs() {
            return queuedStep.ranMs(env.clock().nowMs());
          }

          @Override
          public void lacks(String trouble) {
            step.cancel();
            stepped(
                queuedStep,
                order,
                timed(queuedStep, StepReport.newBuilder().setTrouble(trouble).build()));
          }
        };
    queuedStep.inputs =
        new StepInputs(
            env,
            payloads,
            inputFetcher,
            queuedStep.account.job.id(),
            queuedStep.errand.readers(),
            listener);
    step.supplyFrom(queuedStep.inputs);
  }

  /** A worker that dies reports no time, and its job must pay for the core all the same. */
  private StepReport timed(QueuedStep queuedStep, StepReport report) {
    long micros = Math.max(report.getCpuMicros(), 1000 * queuedStep.ranMs(env.clock().nowMs()));
    return report.hasTrouble() ? report.toBuilder().setCpuMicros(micros).build() : report;
  }

  private void stepped(QueuedStep queuedStep, StepOrder order, StepReport report) {
    queuedStep.account.leads().stepped(order, report);
    queuedStep.account.burnt(
        report.getFuel(),
        Math.max(report.getCpuMicros() / 1000, queuedStep.ranMs(env.clock().nowMs())));
    if (queuedStep.kind != QueuedStep.Kind.CHECK) {
      if (report.hasGraph() && !order.getTask().getTile()) {
        queuedStep.account.briefLoansOwed = BRIEF_LOANS;
      } else if (report.hasOutcome() && queuedStep.errand.isAwaited()) {
        queuedStep.account.briefLoansOwed = Math.max(0, queuedStep.account.briefLoansOwed - 1);
      }
      queuedStep.account.longestStepMs =
          Math.max(queuedStep.account.longestStepMs, report.getCpuMicros() / 1000);
    }
    List<Payload> made = Facts.payloads(report.getOutcome(), report.getGraph());
    // Until those who need them have said so.
    Payloads.Hold hold = payloads.hold(queuedStep.account.job, made);
    end(queuedStep);
    if (report.hasTrouble()) {
      heapBudget.cramp(queuedStep.account);
    }
    slots.charge(queuedStep.account, report.getCpuMicros());
    try {
      queuedStep.errand.done(report);
      settle.run();
    } finally {
      hold.release();
    }
  }

  private void end(QueuedStep queuedStep) {
    slots.remove(queuedStep);
    setFetching(queuedStep, false);
    queuedStep.step = null;
    if (queuedStep.inputs != null) {
      queuedStep.inputs.close();
      queuedStep.inputs = null;
    }
    if (queuedStep.hold != null) {
      queuedStep.hold.release();
      queuedStep.hold = null;
    }
  }

  private void setFetching(QueuedStep queuedStep, boolean now) {
    int change = Boolean.compare(now, queuedStep.fetching);
    queuedStep.fetching = now;
    queuedStep.account.fetching += change;
    fetching += change;
  }
}
