package quarry.core.cores;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.OwnerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.EarliestTimer;
import quarry.core.kernel.Timings;
import quarry.core.kernel.Workers;

/**
 * The steps that this peer's worker has, and which of them have a core. Two things never wait
 * behind a step of half a minute: work of a few milliseconds, which has one express lane beside the
 * slots, and work with a {@link CoreClaim}, for which that step pauses.
 */
public final class Slots {

  /** Paused steps keep their memory. */
  private static final int MAX_STEPS_PER_SLOT = 4;

  /** First turns get a fifth of the slots' time, after a burst of a second. */
  private static final int FIRST_TURN_COST = 5;

  private static final long FIRST_TURNS_DEBT_MS = 5_000;

  /** The express lane is in use for a tenth of the time at most, after a burst. */
  private static final int EXPRESS_COST = 10;

  private static final long EXPRESS_DEBT_MS = 5_000;

  /** Past this a step leaves that lane. It allows for the trip to the worker and back. */
  private static final long EXPRESS_MS = 5 * Timings.EXPRESS_MICROS / 1000;

  private final Clock clock;
  private final Workers workers;
  private final HeadStarts headStarts;
  private final EarliestTimer nextTurn;
  private final List<QueuedStep> steps = new ArrayList<>();
  private Predicate<OwnerId> isRich = _ -> false;
  private Predicate<OwnerId> isOwed = _ -> false;
  private int count;
  private long firstTurnsPaidMs = Long.MIN_VALUE;
  private long expressPaidMs = Long.MIN_VALUE;
  private boolean isShortOfMemory;
  private long lastStepMs;
  private boolean isFull;
  private long lastFullMs = Long.MIN_VALUE;

  Slots(Clock clock, Workers workers) {
    this.workers = workers;
    this.clock = clock;
    headStarts = new HeadStarts(clock);
    // The settling that follows each timer takes the turns.
    nextTurn = new EarliestTimer(clock, () -> {});
  }

  public int count() {
    return count;
  }

  public void setCount(int count) {
    this.count = count;
  }

  /**
   * Says whose long steps pause for other researchers, and not for their own other jobs; and whose
   * pause for no check.
   */
  public void weighBy(Predicate<OwnerId> isRich, Predicate<OwnerId> isOwed) {
    this.isRich = isRich;
    this.isOwed = isOwed;
  }

  /** An express step that turns out to be long needs a slot. */
  public int free() {
    int free = count;
    for (QueuedStep step : steps) {
      boolean beside = step.express && 1000 * step.ranMs(clock.nowMs()) <= Timings.EXPRESS_MICROS;
      free -= beside || rests(step) || step.spare ? 0 : 1;
    }
    return awaitingInput(_ -> true) >= MAX_STEPS_PER_SLOT * count ? 0 : Math.max(0, free);
  }

  /** A spare step leaves its slot free, and still uses the core. */
  public boolean hasIdleCore() {
    return free() > steps.stream().filter(step -> step.spare && !rests(step)).count();
  }

  /** Whose step each busy slot runs. */
  public List<JobQueue> running() {
    List<JobQueue> running = new ArrayList<>();
    for (QueuedStep step : steps) {
      if (!step.paused && running.size() < count) {
        running.add(step.jobQueue);
      }
    }
    return running;
  }

  /** A guess at when a slot frees. Step times are heavy-tailed, so an old step has long to go. */
  public long waitMs() {
    if (free() > 0 || steps.isEmpty()) {
      return 0;
    }
    long nowMs = clock.nowMs();
    List<QueuedStep> rivals = steps.stream().filter(step -> !step.spare).toList();
    return 1
        + rivals.stream()
            .mapToLong(step -> step.ranMs(nowMs))
            .sorted()
            .limit(rivals.size() - count + 1L)
            .sum();
  }

  /** Whether a job that has had so much CPU time in the whole grid is still small here. */
  public boolean hasHeadStart(OwnerId researcher, long attainedMicros) {
    return headStarts.allows(researcher, attainedMicros);
  }

  /** Whether such a job gets a slot now. */
  public boolean yieldsTo(OwnerId researcher, int priority, long attainedMicros) {
    boolean isSmall = hasHeadStart(researcher, attainedMicros);
    return yieldsTo(new CoreClaim.OfJob(researcher, priority, attainedMicros, isSmall, isRich));
  }

  public boolean yieldsTo(JobQueue jobQueue) {
    // Its running steps count, or a job of long steps would interrupt itself.
    long micros = jobQueue.attainedMicros() + 1000 * longestRunMs(jobQueue);
    return yieldsTo(jobQueue.job.owner(), jobQueue.priority(), micros) && !isFullOf(jobQueue);
  }

  /** Whether a check this short starts at once, beside the slots or in place of a long step. */
  public boolean startsCheck(long micros) {
    return fitsExpress(micros) || yieldsToCheck(micros);
  }

  /** For how long the oldest of the job's steps here has had a core; 0 if there is none. */
  public long longestRunMs(JobQueue jobQueue) {
    long longestMs = 0;
    for (QueuedStep step : steps) {
      longestMs = Math.max(longestMs, step.jobQueue == jobQueue ? step.ranMs(clock.nowMs()) : 0);
    }
    return longestMs;
  }

  /** How many busy slots an awaited step of the job would get at once. */
  public int checksYieldingTo(JobQueue jobQueue) {
    int checks = 0;
    for (QueuedStep step : steps) {
      checks += givesWay(step, jobQueue) ? 1 : 0;
    }
    return Math.clamp(MAX_STEPS_PER_SLOT * count - steps.size(), 0, checks);
  }

  void pauseCheckOf(JobQueue jobQueue) {
    steps.stream()
        .filter(step -> givesWay(step, jobQueue))
        .max(Comparator.comparingLong(step -> step.slackMs(clock.nowMs())))
        .ifPresent(check -> check.gaveWay = true);
  }

  private boolean givesWay(QueuedStep step, JobQueue jobQueue) {
    return jobQueue.briefLoansOwed == 0
        && new CoreClaim.OfLoan(jobQueue.serial).pauses(step.asRunning(clock.nowMs()))
        && !((step.paused && steps.size() > count)
            || step.gaveWay
            || rests(step)
            || step.express
            || step.spare)
        && !workers.takesRoom(jobQueue.job);
  }

  boolean fitsExpress(long micros) {
    boolean fits =
        count > 0 && micros <= Timings.EXPRESS_MICROS && steps.size() <= MAX_STEPS_PER_SLOT * count;
    for (QueuedStep step : steps) {
      fits &= !step.express;
    }
    return fits;
  }

  boolean yieldsTo(CoreClaim claim) {
    int rivals = 0;
    for (QueuedStep step : steps) {
      boolean yields = claim.pauses(step.asRunning(clock.nowMs())) && !isStarting(step);
      rivals += step.express || rests(step) || step.spare || yields ? 0 : 1;
    }
    return rivals < count && steps.size() < MAX_STEPS_PER_SLOT * count;
  }

  boolean yieldsToCheck(long micros) {
    return yieldsTo(new CoreClaim.OfCheck(micros, isOwed));
  }

  /** Whether a running step is of a lower priority than the queue's job, and its researcher's. */
  boolean outranksAny(JobQueue jobQueue) {
    return steps.stream()
        .map(step -> step.jobQueue)
        .anyMatch(it ->
            it.job.owner().equals(jobQueue.job.owner()) && it.priority() < jobQueue.priority());
  }

  /** Whether the job's next step must wait for the memory of one of its own. */
  boolean isFullOf(JobQueue jobQueue) {
    return !workers.hasRoom(jobQueue.job)
        && steps.stream().anyMatch(step -> step.jobQueue == jobQueue);
  }

  /** Whether so many of the job's steps wait for inputs that more would only share their link. */
  boolean isStarved(JobQueue jobQueue) {
    return jobQueue.job.inputBytes() > 0 && awaitingInput(jobQueue::equals) > count;
  }

  private int awaitingInput(Predicate<JobQueue> whose) {
    int waiting = 0;
    for (QueuedStep step : steps) {
      waiting += step.awaitsInput && whose.test(step.jobQueue) ? 1 : 0;
    }
    return waiting;
  }

  public boolean hasSteps() {
    return !steps.isEmpty();
  }

  boolean hasStepOf(OwnerId researcher) {
    return steps.stream().anyMatch(step -> step.jobQueue.job.owner().equals(researcher));
  }

  /** How many of its steps hold a part of the heap that counts. */
  long takingRoom() {
    return steps.stream().filter(step -> workers.takesRoom(step.jobQueue.job)).count();
  }

  /** One of the steps that keep their memory only until another needs it. */
  @Nullable QueuedStep evictable() {
    for (QueuedStep step : steps) {
      if (step.evicted != null) {
        return step;
      }
    }
    return null;
  }

  /** A resting step keeps its memory, so it goes on to its end while another waits for that. */
  void setShortOfMemory(boolean isShort) {
    isShortOfMemory = isShort;
  }

  void add(QueuedStep step) {
    steps.add(step);
    if (step.express && expressPaidMs >= clock.nowMs() + EXPRESS_DEBT_MS) {
      // It starts as soon, but another step pauses for it.
      step.express = false;
      step.favoured = true;
    } else if (step.express) {
      step.expressEnd = clock.after(EXPRESS_MS, () -> leaveExpress(step));
    }
  }

  void remove(QueuedStep step) {
    if (step.step != null && !step.gaveWay) {
      steps.stream().filter(it -> it.gaveWay).findFirst().ifPresent(check -> check.gaveWay = false);
    }
    leaveExpress(step);
    if (steps.remove(step) && steps.size() >= count && isSmall(step.jobQueue)) {
      long nowMs = clock.nowMs();
      long costMs =
          FIRST_TURN_COST * Math.min(step.ranMs(nowMs), Timings.TURN_MS) / Math.max(1, count);
      firstTurnsPaidMs = Math.clamp(firstTurnsPaidMs, nowMs, nowMs + FIRST_TURNS_DEBT_MS) + costMs;
    }
  }

  /** While a slot is free: since when one has been. */
  public long lastFullMs() {
    return lastFullMs;
  }

  public long lastStepMs() {
    return lastStepMs;
  }

  void charge(JobQueue jobQueue, long micros) {
    lastStepMs = micros > Timings.EXPRESS_MICROS ? micros / 1000 : lastStepMs;
    if (hasHeadStart(jobQueue.job.owner(), jobQueue.attainedMicros())) {
      headStarts.charge(jobQueue.job.owner(), micros);
    }
  }

  /** Pauses the steps for which there is no slot, and lets the others go on. */
  void takeTurns() {
    long nowMs = clock.nowMs();
    lastFullMs = isFull ? nowMs : lastFullMs;
    isFull = free() == 0;
    boolean crowded = steps.size() > count;
    if (crowded) {
      steps.sort(
          Comparator.<QueuedStep, Boolean>comparing(step -> step.spare)
              .thenComparing(step -> step.gaveWay && step.rank(nowMs) >= 0)
              .thenComparingLong(step ->
                  goesFirst(step, nowMs)
                      ? Long.MIN_VALUE + step.sizeMicros(nowMs)
                      : step.rank(nowMs)));
    }
    int active = 0;
    for (QueuedStep step : steps) {
      if (!crowded) {
        leaveExpress(step);
      }
      step.setPaused(rests(step) || (!step.express && ++active > count), nowMs);
    }
    if (active > count && count > 0) {
      nextTurn.ringBy(nowMs + Timings.TURN_MS);
    }
  }

  /**
   * A small job's step has its first turn at once, or it would wait behind two paused steps, which
   * are always owed every turn. That is rationed, so that they can make the time up.
   */
  private boolean goesFirst(QueuedStep step, long nowMs) {
    return isStarting(step)
        || (step.ranMs(nowMs) < Timings.TURN_MS
            && firstTurnsPaidMs < nowMs + FIRST_TURNS_DEBT_MS
            && isSmall(step.jobQueue));
  }

  /** A worker's start cannot be paused, so the step that waits for it keeps its slot. */
  private boolean isStarting(QueuedStep step) {
    return workers.tenants().isStarting(step.jobQueue.job.owner());
  }

  boolean isSmall(JobQueue jobQueue) {
    return hasHeadStart(jobQueue.job.owner(), jobQueue.attainedMicros());
  }

  private boolean rests(QueuedStep step) {
    return step.awaitsInput || (step.resting && !isShortOfMemory);
  }

  private void leaveExpress(QueuedStep step) {
    if (step.express) {
      long nowMs = clock.nowMs();
      step.express = false;
      step.expressEnd.cancel();
      expressPaidMs =
          Math.max(expressPaidMs, nowMs) + EXPRESS_COST * Math.min(step.ranMs(nowMs), EXPRESS_MS);
    }
  }
}
