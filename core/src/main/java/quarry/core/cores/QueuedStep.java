package quarry.core.cores;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Timings;
import quarry.core.kernel.Workers;
import quarry.core.payloads.Payloads;
import quarry.wire.Payload;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/** One step's claim on a core, from the queue to its report. */
public final class QueuedStep {
  /** Earlier kinds go first. */
  public enum Kind {
    /** Holds up others: a waiting task that has fired, or the first step of a loan. */
    URGENT,
    CHECK,
    ORDINARY
  }

  /** Whoever wants the step run. */
  public interface Errand {
    /** Whether the step might yet go to another peer, so that its payloads need not come here. */
    default boolean isMovable() {
      return false;
    }

    /** If not, it keeps its place in the queue. */
    default boolean mayStart() {
      return true;
    }

    /** Whether another peer waits for it, so that a short check of its job pauses for it. */
    default boolean isAwaited() {
      return false;
    }

    /** Whether an overlong step of its own job shares a core with it. */
    default boolean overtakes() {
      return false;
    }

    /** Whether it may start in place of a running step, which then shares its core. */
    default boolean mayDisplace() {
      return true;
    }

    /** Whether it may start beside the slots, if it is expected to be quick. */
    default boolean mayRunBeside() {
      return true;
    }

    /** Peers that have run the same step, and so have the inputs that it reads. */
    default List<PeerId> readers() {
      return List.of();
    }

    /** It will run here, and its payloads are on their way. */
    default void fetching() {}

    /** Its payloads have come or, if any are missing, the turn is over. */
    void fetched(Payloads.Fetched fetched);

    /** It has a core. */
    StepOrder start();

    void done(StepReport report);
  }

  static final Comparator<QueuedStep> IN_ORDER =
      Comparator.<QueuedStep, Kind>comparing(queuedStep -> queuedStep.kind)
          .thenComparingLong(queuedStep -> queuedStep.order)
          .thenComparingLong(queuedStep -> queuedStep.serial);

  /** A longer check never pauses for its job's steps: it would end too late if they are as long. */
  private static final long YIELDING_CHECK_MICROS = 1_000_000;

  /** Nor does one that is this far behind. Its host would soon engage a second checker. */
  private static final long CHECK_DELAY_MS = 300;

  final JobQueue jobQueue;
  final Kind kind;
  final long order;
  final long expectedMicros;
  final List<Payload> payloads;
  final Errand errand;
  long serial;
  Payloads.@Nullable Hold hold;
  boolean fetching;
  Workers.@Nullable Step step;

  /** It was to take a few milliseconds, and so runs beside the slots. */
  boolean express;

  Clock.Timer expressEnd = () -> {};

  /** It took its core from a longer step, and is not to lose it for its job's size. */
  boolean favoured;

  /** Nobody waits for it now, so it is paused and needs no slot. */
  boolean resting;

  /** Present while a step of a job with inputs runs. */
  @Nullable StepInputs inputs;

  /** It waits for a chunk of its job's inputs, so it is paused and needs no slot. */
  boolean awaitsInput;

  /** It needs no slot, and runs only while one is left over. */
  boolean spare;

  /** If set, it is cancelled when another step needs memory, and this hears how long it ran. */
  @Nullable LongConsumer evicted;

  /** It is a check that has left its slot to an awaited step. */
  boolean gaveWay;

  boolean paused;
  private boolean hurried;
  private long startedMs;
  private long resumedMs;
  private long ranBeforeMs;

  /**
   * @param order its place among its job's steps of the same kind; for a check, among all
   * @param expectedMicros how long it will take, if that is known
   */
  public QueuedStep(
      JobQueue jobQueue,
      Kind kind,
      long order,
      long expectedMicros,
      List<Payload> payloads,
      Errand errand) {
    this.jobQueue = jobQueue;
    this.kind = kind;
    this.order = order;
    this.expectedMicros = expectedMicros;
    this.payloads = payloads;
    this.errand = errand;
  }

  public boolean isRunning() {
    return step != null;
  }

  /** Whether it has begun, and another step has its core. */
  public boolean isDisplaced() {
    return paused && !resting && !awaitsInput;
  }

  /** For how long it has had a core. */
  public long ranMs(long nowMs) {
    return ranBeforeMs + (paused || step == null ? 0 : nowMs - resumedMs);
  }

  /** Of the steps that this peer has ended as their host. */
  public long longestOfItsJobMs() {
    return jobQueue.longestStepMs;
  }

  /** Has a running step cut as soon as that frees a task. */
  public void hurry() {
    if (step != null && !hurried) {
      hurried = true;
      step.hurry();
    }
  }

  void started(Workers.Step running, long nowMs) {
    step = running;
    startedMs = nowMs;
    resumedMs = nowMs;
  }

  CoreClaim.Running asRunning(long nowMs) {
    return new CoreClaim.Running(
        jobQueue.job.owner(),
        jobQueue.serial,
        jobQueue.priority(),
        ranMs(nowMs),
        sizeMicros(nowMs),
        slackMs(nowMs));
  }

  /** A check's order is when its batch would have ended, had it started on arrival. */
  long slackMs(long nowMs) {
    if (kind != Kind.CHECK || expectedMicros > YIELDING_CHECK_MICROS) {
      return 0;
    }
    long endMs = nowMs + Math.max(0, expectedMicros / 1000 - ranMs(nowMs));
    return CHECK_DELAY_MS - (endMs - order);
  }

  /** How much its job has had, with this step. */
  long sizeMicros(long nowMs) {
    return jobQueue.attainedMicros() + 1000 * ranMs(nowMs);
  }

  /** Steps that are owed turns come first, and then the smallest. */
  long rank(long nowMs) {
    long owedMs = nowMs - startedMs - 2 * ranMs(nowMs) - Timings.PAUSE_PATIENCE_MS;
    long owedTurns = owedMs / Timings.TURN_MS;
    return owedTurns > 0 ? -owedTurns : favoured ? 0 : sizeMicros(nowMs);
  }

  void setPaused(boolean pause, long nowMs) {
    if (pause != paused) {
      ranBeforeMs = ranMs(nowMs);
      resumedMs = nowMs;
      paused = pause;
      Objects.requireNonNull(step).setPaused(pause);
    }
  }
}
