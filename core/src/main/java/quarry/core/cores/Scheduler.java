package quarry.core.cores;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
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
  private final Map<Hash, JobQueue> jobQueues = new LinkedHashMap<>();

  /** Each has a user that no event need look at, and is in {@link #jobQueues} only for others. */
  private final Map<Hash, JobQueue> shelf = new HashMap<>();

  private final Map<OwnerId, Integer> shelvedByOwner = new HashMap<>();
  private ToLongFunction<OwnerId> rank = _ -> 0;
  private Predicate<JobQueue> isThrottled = _ -> false;
  private Function<Job, InputFetcher> inputFetcher;
  private long serial;
  private long changes;
  private int fetching;

  /** {@code settle} ends each event that begins here. It must call {@link #fill}. */
  public Scheduler(Env env, Payloads payloads, Runnable settle) {
    this.env = env;
    this.payloads = payloads;
    this.settle = settle;
    inputFetcher = _ -> payloads::fetchFiles;
    slots = new Slots(env.clock(), env.workers());
    heapBudget = new HeapBudget(env.workers(), env.clock(), slots);
    tenancy =
        new Tenancy(
            env.clock(), env.workers().tenants(), slots, jobQueues.values(), this::wantsCore);
    standoffs = new Standoffs(jobQueues, env.clock());
    troubled = new TroubledTasks(env.clock());
    obstacles =
        new NoCoreReasons(slots, heapBudget, env.workers(), jobQueue -> isThrottled.test(jobQueue));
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

  /** Rises whenever a job has {@linkplain JobQueue#changed changed}. */
  public long changes() {
    return changes;
  }

  /** A free core serves the researcher of the lowest rank. */
  public void rankBy(ToLongFunction<OwnerId> rank) {
    this.rank = rank;
  }

  public void fetchInputsBy(Function<Job, InputFetcher> fetcher) {
    inputFetcher = fetcher;
  }

  /** Holds back the ordinary steps of the jobs that pass the test. */
  public void throttleBy(Predicate<JobQueue> isThrottled) {
    this.isThrottled = isThrottled;
  }

  /** Pair it with {@link #close}, once the queue has no steps. */
  public JobQueue open(Job job) {
    JobQueue jobQueue = jobQueues.computeIfAbsent(job.id(), _ -> newJobQueue(job));
    jobQueue.users++;
    return jobQueue;
  }

  private JobQueue newJobQueue(Job job) {
    JobQueue jobQueue =
        Objects.requireNonNullElseGet(
            shelf.get(job.id()), () -> new JobQueue(job, serial++, env.clock()));
    jobQueue.shelving = isShelved -> setShelved(jobQueue, isShelved);
    jobQueue.changing = () -> changes++;
    for (JobQueue other : jobQueues.values()) {
      if (other.job.owner().equals(job.owner())) {
        jobQueue.isLatest &= job.body().getCreatedMs() >= other.job.body().getCreatedMs();
        other.isLatest &= other.job.body().getCreatedMs() >= job.body().getCreatedMs();
      }
    }
    return jobQueue;
  }

  public void close(JobQueue jobQueue) {
    if (--jobQueue.users == 0) {
      jobQueues.remove(jobQueue.job.id());
      heapBudget.closed(jobQueue);
    }
  }

  private void setShelved(JobQueue jobQueue, boolean isShelved) {
    Job job = jobQueue.job;
    if (isShelved == shelf.containsKey(job.id())) {
      return;
    } else if (isShelved) {
      shelf.put(job.id(), jobQueue);
      close(jobQueue);
    } else {
      open(job);
      shelf.remove(job.id());
    }
    shelvedByOwner.merge(job.owner(), isShelved ? 1 : -1, (a, b) -> a + b == 0 ? null : a + b);
  }

  /** Whether another job of the same researcher is run, checked or kept here. */
  public boolean hasSibling(Job job) {
    return shelvedByOwner.getOrDefault(job.owner(), 0) > (shelf.containsKey(job.id()) ? 1 : 0)
        || jobQueues.values().stream()
            .anyMatch(it -> it.job.owner().equals(job.owner()) && !it.job.id().equals(job.id()));
  }

  /** The free slots that no turn is fetching payloads for. */
  public int idleSlots() {
    return Math.max(0, slots.free() - fetching);
  }

  /** See {@link JobQueue#speed}. */
  public long speedOn(Hash job) {
    JobQueue jobQueue = jobQueues.get(job);
    return jobQueue == null ? 0 : jobQueue.speed;
  }

  /** See {@link JobQueue#attainedMicros}. */
  public long attainedMicrosOf(Hash job) {
    JobQueue jobQueue = jobQueues.get(job);
    return jobQueue == null ? 0 : jobQueue.attainedMicros();
  }

  /** The busy slots that a loan of the job would get at once. None if another job's step waits. */
  public int slotsYieldingTo(Hash job) {
    for (JobQueue other : jobQueues.values()) {
      if (!other.queue.isEmpty() && (other.hasOwnTurns() || !other.job.id().equals(job))) {
        return 0;
      }
    }
    JobQueue jobQueue = jobQueues.get(job);
    return jobQueue == null ? 0 : slots.checksYieldingTo(jobQueue);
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
  public boolean hasRoomForGraph(JobQueue jobQueue, long bytes) {
    return new GraphRoom(jobQueues.values(), env.heap(), standoffs, jobQueue).fitsGraph(bytes);
  }

  public ValueRoom valueRoomOf(JobQueue jobQueue) {
    return new GraphRoom(jobQueues.values(), env.heap(), standoffs, jobQueue);
  }

  /** This machine could not do a task of the job, and asks for no more for a while. */
  public void cramp(JobQueue jobQueue) {
    heapBudget.cramp(jobQueue);
  }

  /** Those of the jobs here that have no room for another step. */
  public List<Job> withoutRoom() {
    return heapBudget.withoutRoom(jobQueues.values());
  }

  /** Whether the job's next step waits for memory, and is the first to get it. */
  public boolean isMakingRoomFor(JobQueue jobQueue) {
    return heapBudget.isKeptFor(jobQueue);
  }

  /** Whether the job's next step waits for memory, and is not. */
  public boolean isCrowdedOut(JobQueue jobQueue) {
    return !heapBudget.admits(jobQueue) && !heapBudget.isKeptFor(jobQueue);
  }

  public QueuedStep queue(QueuedStep queuedStep) {
    queuedStep.serial = serial++;
    if (!queuedStep.errand.isMovable() && lacksPayloads(queuedStep)) {
      fetch(queuedStep);
    } else {
      queuedStep.jobQueue.queue.add(queuedStep);
    }
    return queuedStep;
  }

  /** Starts a queued turn whose step the worker has begun, if it has a core and its memory. */
  public void carryOn(QueuedStep queuedStep) {
    if (queuedStep.jobQueue.queue.contains(queuedStep)
        && !lacksPayloads(queuedStep)
        && !heapBudget.isKeptFrom(queuedStep.jobQueue)
        && hasCore(queuedStep, slots.free() > 0, slots.yieldsTo(queuedStep.jobQueue))) {
      queuedStep.jobQueue.queue.remove(queuedStep);
      start(queuedStep);
    }
  }

  /** Whether a free core would go to this turn. */
  public boolean isNext(QueuedStep queuedStep) {
    return queuedStep.jobQueue.queue.contains(queuedStep)
        && firstOf(queuedStep.jobQueue) == queuedStep
        && queuedStep
            == first(
                jobQueues.values().stream()
                    .filter(it -> !it.queue.isEmpty())
                    .map(this::firstOf)
                    .filter(Objects::nonNull)
                    .toList());
  }

  /** Pauses a running step and frees its slot, or lets it go on. */
  public void setResting(QueuedStep queuedStep, boolean resting) {
    changes += queuedStep.resting == resting ? 0 : 1;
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
    queuedStep.jobQueue.queue.remove(queuedStep);
    if (queuedStep.step != null) {
      queuedStep.step.cancel();
    }
    end(queuedStep);
  }

  /** Starts all that can start. Every event ends with this, mostly in cold caches: hence loops. */
  public void fill() {
    evict();
    for (QueuedStep next = next(); next != null; next = next()) {
      next.jobQueue.queue.remove(next);
      if (lacksPayloads(next)) {
        fetch(next);
      } else {
        start(next);
      }
    }
    slots.takeTurns();
    tenancy.startSpareIfIdle();
  }

  private void evict() {
    for (QueuedStep step;
        (step = heapBudget.toEvict(jobQueues.values(), this::firstOf)) != null; ) {
      long micros = 1000 * step.ranMs(env.clock().nowMs());
      cancel(step);
      Objects.requireNonNull(step.evicted).accept(micros);
    }
  }

  private @Nullable QueuedStep next() {
    heapBudget.review(jobQueues.values(), this::firstOf, this::first);
    boolean free = slots.free() > 0;
    List<QueuedStep> startable = new ArrayList<>(0);
    for (JobQueue jobQueue : jobQueues.values()) {
      QueuedStep queuedStep = jobQueue.queue.isEmpty() ? null : next(jobQueue, free);
      if (queuedStep != null) {
        startable.add(queuedStep);
      }
    }
    return first(startable);
  }

  /** The queue is not empty. */
  private @Nullable QueuedStep firstOf(JobQueue jobQueue) {
    QueuedStep queuedStep = jobQueue.queue.first();
    return queuedStep.kind == QueuedStep.Kind.ORDINARY && isThrottled.test(jobQueue)
        ? null
        : queuedStep;
  }

  private @Nullable QueuedStep next(JobQueue jobQueue, boolean free) {
    boolean hasSlot = free || slots.yieldsTo(jobQueue);
    if ((!hasSlot && jobQueue.queue.first().kind == QueuedStep.Kind.ORDINARY)
        || !heapBudget.admits(jobQueue)
        || !tenancy.admits(jobQueue.job.owner(), jobQueue.attainedMicros())) {
      return null;
    }
    int looked = 0;
    for (QueuedStep queuedStep : jobQueue.queue) {
      if (looked++ == LOOKAHEAD
          || (queuedStep.kind == QueuedStep.Kind.ORDINARY
              && (!hasSlot || isThrottled.test(jobQueue)))) {
        break;
      }
      // Or one idle core would draw all of a job's tasks, and their payloads, to this peer.
      boolean mayFetch = jobQueue.fetching < slots.count() && !heapBudget.isCramped(jobQueue);
      if (hasCore(queuedStep, free, hasSlot)
          && queuedStep.errand.mayStart()
          && (mayFetch || !lacksPayloads(queuedStep))) {
        return queuedStep;
      }
    }
    return null;
  }

  /**
   * The one test that every start passes.
   *
   * @param hasSlot whether a running step would pause for the job
   */
  private boolean hasCore(QueuedStep step, boolean free, boolean hasSlot) {
    if (free || (step.kind == QueuedStep.Kind.ORDINARY && !hasSlot)) {
      return free;
    }
    return (step.errand.isAwaited() && slots.checksYieldingTo(step.jobQueue) > 0)
        || (step.errand.overtakes()
            && slots.yieldsTo(new CoreClaim.OfNeededTask(step.jobQueue.serial)))
        || (fitsExpress(step) && step.errand.mayRunBeside())
        || ((hasSlot
                || (step.kind == QueuedStep.Kind.CHECK && slots.yieldsToCheck(step.expectedMicros)))
            && (step.spare || step.errand.mayDisplace()));
  }

  private boolean wantsCore(JobQueue jobQueue) {
    return !jobQueue.queue.isEmpty() && firstOf(jobQueue) != null && heapBudget.admits(jobQueue);
  }

  private boolean fitsExpress(QueuedStep step) {
    return slots.fitsExpress(step.expectedMicros) && tenancy.isWarm(step.jobQueue.job.owner());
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
    JobQueue jobQueue = step.jobQueue;
    return new RunOrder.Rival(
        jobQueue.job.owner(),
        rank.applyAsLong(jobQueue.job.owner()),
        jobQueue.priority(),
        jobQueue.attainedMicros(),
        jobQueue.servedMicros(),
        slots.isSmall(jobQueue),
        jobQueue.isFresh(),
        step.kind,
        step.order,
        step.serial,
        jobQueue.serial);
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
            queuedStep.jobQueue.job,
            queuedStep.payloads,
            fetched -> {
              setFetching(queuedStep, false);
              if (fetched.missing().isEmpty()) {
                queuedStep.jobQueue.queue.add(queuedStep);
              } else {
                end(queuedStep);
                if (payloads.lackedRoomFor(fetched.missing())) {
                  heapBudget.cramp(queuedStep.jobQueue);
                }
              }
              queuedStep.errand.fetched(fetched);
              settle.run();
            });
  }

  private void start(QueuedStep queuedStep) {
    if (slots.free() == 0) {
      queuedStep.express = fitsExpress(queuedStep);
      queuedStep.favoured =
          queuedStep.kind == QueuedStep.Kind.CHECK || slots.outranksAny(queuedStep.jobQueue);
      if (!queuedStep.express && queuedStep.errand.isAwaited()) {
        slots.pauseCheckOf(queuedStep.jobQueue);
      }
    }
    Job job = queuedStep.jobQueue.job;
    if (queuedStep.hold == null && !queuedStep.payloads.isEmpty()) {
      queuedStep.hold = payloads.hold(job, queuedStep.payloads);
    }
    tenancy.makeRoomFor(job.owner());
    queuedStep.jobQueue.hasRunHere = true;
    slots.add(queuedStep);
    heapBudget.started(queuedStep.jobQueue);
    StepOrder order = queuedStep.jobQueue.leads().addTo(queuedStep.errand.start());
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
            inputFetcher.apply(queuedStep.jobQueue.job),
            queuedStep.jobQueue.job.id(),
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
    queuedStep.jobQueue.leads().stepped(order, report);
    queuedStep.jobQueue.burnt(
        report.getFuel(),
        Math.max(report.getCpuMicros() / 1000, queuedStep.ranMs(env.clock().nowMs())));
    if (queuedStep.kind != QueuedStep.Kind.CHECK) {
      if (report.hasGraph() && !order.getTask().getTile()) {
        queuedStep.jobQueue.briefLoansOwed = BRIEF_LOANS;
      } else if (report.hasOutcome() && queuedStep.errand.isAwaited()) {
        queuedStep.jobQueue.briefLoansOwed = Math.max(0, queuedStep.jobQueue.briefLoansOwed - 1);
      }
      queuedStep.jobQueue.longestStepMs =
          Math.max(queuedStep.jobQueue.longestStepMs, report.getCpuMicros() / 1000);
    }
    List<Payload> made = Facts.payloads(report.getOutcome(), report.getGraph());
    // Until those who need them have said so.
    Payloads.Hold hold = payloads.hold(queuedStep.jobQueue.job, made);
    end(queuedStep);
    if (report.hasTrouble()) {
      heapBudget.cramp(queuedStep.jobQueue);
    }
    slots.charge(queuedStep.jobQueue, report.getCpuMicros());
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
    queuedStep.jobQueue.fetching += change;
    fetching += change;
  }
}
