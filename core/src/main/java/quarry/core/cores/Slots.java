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
 * slots, and much smaller work, for which that step pauses.
 */
public final class Slots {
  /** A step pauses for work that is this many times smaller than its own, with some margin. */
  private static final int SMALLER_BY = 3;

  private static final long MARGIN_MICROS = 300_000;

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

  /** A longer check never pauses for its job's steps: it would end too late if they are as long. */
  private static final long YIELDING_CHECK_MICROS = 1_000_000;

  /** Nor does one that is this far behind. Its host would soon engage a second checker. */
  private static final long CHECK_DELAY_MS = 300;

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
        running.add(step.account);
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

  /**
   * Whether such a job gets a slot now. A small job takes one from any much larger job. Any other
   * takes one only from a long step, since a short one soon ends anyway: of a rich researcher's for
   * the others, and of any other's for their own earlier job.
   */
  public boolean yieldsTo(OwnerId researcher, int priority, long attainedMicros) {
    long nowMs = clock.nowMs();
    boolean small = hasHeadStart(researcher, attainedMicros);
    long largerMicros = SMALLER_BY * attainedMicros + MARGIN_MICROS;
    return yields(step -> {
      boolean sibling = step.account.job.owner().equals(researcher);
      boolean isLong = step.ranMs(nowMs) > Timings.LONG_STEP_MS;
      if (isLong
          && !small
          && isRich.test(step.account.job.owner())
          && (!sibling || priority == step.account.priority())) {
        return !isRich.test(researcher);
      }
      int precedence = sibling ? Integer.compare(priority, step.account.priority()) : 0;
      return precedence == 0
          ? step.sizeMicros(nowMs) >= largerMicros && (small || (sibling && isLong))
          : precedence > 0 && (small || isLong);
    });
  }

  public boolean yieldsTo(JobQueue account) {
    if (isFullOf(account)) {
      return false;
    }
    // Its running steps count, or a job of long steps would interrupt itself.
    long micros = account.attainedMicros() + 1000 * longestRunMs(account);
    return yieldsTo(account.job.owner(), account.priority(), micros);
  }

  /** Whether a check this short starts at once, beside the slots or in place of a long step. */
  public boolean startsCheck(long micros) {
    return fitsExpress(micros) || yieldsToCheck(micros);
  }

  /** For how long the oldest of the job's steps here has had a core; 0 if there is none. */
  public long longestRunMs(JobQueue account) {
    long longestMs = 0;
    for (QueuedStep step : steps) {
      longestMs = Math.max(longestMs, step.account == account ? step.ranMs(clock.nowMs()) : 0);
    }
    return longestMs;
  }

  /** How many busy slots an awaited step of the job would get at once. */
  public int checksYieldingTo(JobQueue account) {
    int checks = 0;
    for (QueuedStep step : steps) {
      checks += givesWay(step, account) ? 1 : 0;
    }
    return Math.clamp(MAX_STEPS_PER_SLOT * count - steps.size(), 0, checks);
  }

  void pauseCheckOf(JobQueue account) {
    steps.stream()
        .filter(step -> givesWay(step, account))
        .min(Comparator.comparingLong(this::delayMs))
        .ifPresent(check -> check.gaveWay = true);
  }

  private boolean givesWay(QueuedStep step, JobQueue account) {
    return step.kind == QueuedStep.Kind.CHECK
        && step.account == account
        && account.briefLoansOwed == 0
        && !((step.paused && steps.size() > count)
            || step.gaveWay
            || rests(step)
            || step.express
            || step.spare)
        && step.expectedMicros <= YIELDING_CHECK_MICROS
        && delayMs(step) < CHECK_DELAY_MS
        && !workers.takesRoom(account.job);
  }

  /** A check's order is when its batch would have ended, had it started on arrival. */
  private long delayMs(QueuedStep check) {
    long nowMs = clock.nowMs();
    return nowMs + Math.max(0, check.expectedMicros / 1000 - check.ranMs(nowMs)) - check.order;
  }

  boolean fitsExpress(long micros) {
    boolean fits =
        count > 0 && micros <= Timings.EXPRESS_MICROS && steps.size() <= MAX_STEPS_PER_SLOT * count;
    for (QueuedStep step : steps) {
      fits &= !step.express;
    }
    return fits;
  }

  /** In a full grid checks halve a long step's pace, and a round waits for its longest step. */
  boolean yieldsToCheck(long micros) {
    long longMs = Math.max(Timings.LONG_STEP_MS, micros / 1000 * SMALLER_BY);
    return yields(
        step -> step.ranMs(clock.nowMs()) > longMs && !isOwed.test(step.account.job.owner()));
  }

  boolean yieldsToOvertaker(JobQueue account) {
    return yields(
        step -> step.account == account && step.ranMs(clock.nowMs()) >= Timings.OVERLONG_MS);
  }

  /** Whether a running step is of a lower priority than the account's job, and its researcher's. */
  boolean outranksAny(JobQueue account) {
    return steps.stream()
        .map(step -> step.account)
        .anyMatch(
            it -> it.job.owner().equals(account.job.owner()) && it.priority() < account.priority());
  }

  /** Whether the job's next step must wait for the memory of one of its own. */
  boolean isFullOf(JobQueue account) {
    return !workers.hasRoom(account.job)
        && steps.stream().anyMatch(step -> step.account == account);
  }

  /** Whether so many of the job's steps wait for inputs that more would only share their link. */
  boolean isStarved(JobQueue account) {
    return account.job.inputBytes() > 0 && awaitingInput(account::equals) > count;
  }

  private int awaitingInput(Predicate<JobQueue> whose) {
    int waiting = 0;
    for (QueuedStep step : steps) {
      waiting += step.awaitsInput && whose.test(step.account) ? 1 : 0;
    }
    return waiting;
  }

  public boolean hasSteps() {
    return !steps.isEmpty();
  }

  boolean hasStepOf(OwnerId researcher) {
    return steps.stream().anyMatch(step -> step.account.job.owner().equals(researcher));
  }

  /** How many of its steps hold a part of the heap that counts. */
  long takingRoom() {
    return steps.stream().filter(step -> workers.takesRoom(step.account.job)).count();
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
    if (steps.remove(step) && steps.size() >= count && isSmall(step.account)) {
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

  void charge(JobQueue account, long micros) {
    lastStepMs = micros > Timings.EXPRESS_MICROS ? micros / 1000 : lastStepMs;
    if (hasHeadStart(account.job.owner(), account.attainedMicros())) {
      headStarts.charge(account.job.owner(), micros);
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
            && isSmall(step.account));
  }

  /** A worker's start cannot be paused, so the step that waits for it keeps its slot. */
  private boolean isStarting(QueuedStep step) {
    return workers.tenants().isStarting(step.account.job.owner());
  }

  boolean isSmall(JobQueue account) {
    return hasHeadStart(account.job.owner(), account.attainedMicros());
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

  private boolean yields(Predicate<QueuedStep> givesWay) {
    int rivals = 0;
    for (QueuedStep step : steps) {
      boolean yields = givesWay.test(step) && !isStarting(step);
      rivals += step.express || rests(step) || step.spare || yields ? 0 : 1;
    }
    return rivals < count && steps.size() < MAX_STEPS_PER_SLOT * count;
  }
}
