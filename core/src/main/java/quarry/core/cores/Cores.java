package quarry.core.cores;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Env;
import quarry.core.kernel.Workers;
import quarry.core.stealing.Demand;
import quarry.wire.StepReport;
import quarry.wire.Task;

/**
 * Shares this peer's slots among those who have steps to run. Two things never wait behind a step
 * of half a minute: work of a few milliseconds, which has one express lane beside the slots, and a
 * small job, for which a larger job's step pauses.
 */
public final class Cores {
  /** The longest work that may use the express lane. */
  public static final long EXPRESS_MICROS = 20_000;

  /** What a peer says of a job's size is believed up to this, so that no sum overflows. */
  private static final long MAX_ATTAINED_MICROS = 1L << 56;

  /** A step pauses for a job that has had this many times less than its own, with some margin. */
  private static final int SMALLER_BY = 3;

  private static final long MARGIN_MICROS = 300_000;

  /** Paused steps keep their memory. */
  private static final int MAX_STEPS_PER_SLOT = 4;

  /** A step that has waited this much longer than it has run gets turns again. */
  private static final long PATIENCE_MS = 1_000;

  private static final long TURN_MS = 250;

  /** Someone with steps to run. */
  public interface Source {
    /** Starts a step through {@link #run} if it has one, and says whether it did anything. */
    boolean startNext(boolean expressOnly);
  }

  /** A step that has been started. */
  public interface Run {
    void cancel();
  }

  private final Env env;
  private final HeadStarts headStarts;
  private final List<Started> steps = new ArrayList<>();
  private List<BooleanSupplier> smallJobs = List.of();
  private List<Source> sources = List.of();
  private Runnable changed = () -> {};
  private int slots;
  private boolean startingExpress;
  private boolean turnIsTimed;

  public Cores(Env env) {
    this.env = env;
    headStarts = new HeadStarts(env.clock());
  }

  /**
   * Earlier sources go first.
   *
   * @param smallJobs sources that start only what {@link #jumpsQueue}, and go before all others
   * @param changed runs at the end of every {@link #fill}
   */
  public void start(List<BooleanSupplier> smallJobs, List<Source> sources, Runnable changed) {
    this.smallJobs = smallJobs;
    this.sources = sources;
    this.changed = changed;
  }

  public int slots() {
    return slots;
  }

  public void setSlots(int slots) {
    this.slots = slots;
  }

  /** An express step that turns out to be long takes the next slot that frees. */
  public int free() {
    int free = slots;
    for (Started step : steps) {
      free -= step.express && 1000 * step.ranMs() <= EXPRESS_MICROS ? 0 : 1;
    }
    return Math.max(0, free);
  }

  /** Whose step each busy slot runs. */
  public List<Demand> running() {
    List<Demand> running = new ArrayList<>();
    for (Started step : steps) {
      if (!step.paused && running.size() < slots) {
        running.add(new Demand(step.job, step.sizeMicros()));
      }
    }
    return running;
  }

  public boolean expressIsFree() {
    boolean isFree = slots > 0;
    for (Started step : steps) {
      isFree &= !step.express;
    }
    return isFree;
  }

  /** A guess at when a slot frees. Step times are heavy-tailed, so an old step has long to go. */
  public long waitMs() {
    if (free() > 0 || steps.isEmpty()) {
      return 0;
    }
    return 1
        + steps.stream().mapToLong(Started::ranMs).sorted().limit(steps.size() - slots + 1L).sum();
  }

  /** For how long the oldest of the job's steps here has had a core; 0 if there is none. */
  public long longestRunMs(Job job) {
    long longestMs = 0;
    for (Started step : steps) {
      longestMs = step.job.id().equals(job.id()) ? Math.max(longestMs, step.ranMs()) : longestMs;
    }
    return longestMs;
  }

  /** Whether a job that has had so much CPU time in the whole grid is still small here. */
  public boolean hasHeadStart(OwnerId researcher, long attainedMicros) {
    return headStarts.allows(researcher, attainedMicros);
  }

  /** Whether such a job gets a slot now, before other work or in place of it. */
  public boolean jumpsQueue(Job job, long attainedMicros) {
    // Its running steps count, or a job of long steps would interrupt itself.
    return hasHeadStart(job.owner(), attainedMicros)
        && wouldJumpQueue(job.owner(), attainedMicros + 1000 * longestRunMs(job));
  }

  /** The same for a job that has nothing here yet. */
  public boolean wouldJumpQueue(OwnerId researcher, long attainedMicros) {
    if (!hasHeadStart(researcher, attainedMicros) || steps.size() >= MAX_STEPS_PER_SLOT * slots) {
      return false;
    }
    long largerMicros = SMALLER_BY * attainedMicros + MARGIN_MICROS;
    int rivals = 0;
    for (Started step : steps) {
      rivals += !step.express && step.sizeMicros() < largerMicros ? 1 : 0;
    }
    return rivals < slots;
  }

  /**
   * Starts all that can start. Every event that may have made work ends with this, mostly in cold
   * caches, where a loop costs much less than a stream.
   */
  public void fill() {
    while (startNext()) {}
    takeTurns();
    changed.run();
  }

  /** A timer whose action may make work. */
  public Clock.Timer after(long delayMs, Runnable action) {
    return env.clock()
        .after(
            delayMs,
            () -> {
              action.run();
              fill();
            });
  }

  /** {@code attainedMicros} is the least CPU time that the job is known to have had. */
  public Run run(Job job, long attainedMicros, Task task, long maxFuel, Consumer<StepReport> done) {
    Started started = new Started(job, attainedMicros, task, maxFuel, done);
    steps.add(started);
    return started;
  }

  private boolean startNext() {
    for (BooleanSupplier smallJob : smallJobs) {
      if (smallJob.getAsBoolean()) {
        return true;
      }
    }
    boolean expressOnly = free() == 0;
    if (expressOnly && !expressIsFree()) {
      return false;
    }
    startingExpress = expressOnly;
    boolean acted = false;
    for (int i = 0; i < sources.size() && !acted; i++) {
      acted = sources.get(i).startNext(expressOnly);
    }
    startingExpress = false;
    return acted;
  }

  private void takeTurns() {
    boolean crowded = steps.size() > slots;
    if (crowded) {
      steps.sort(Comparator.comparingLong(Started::rank));
    }
    int active = 0;
    boolean anyPaused = false;
    for (Started step : steps) {
      step.express &= crowded;
      step.setPaused(!step.express && ++active > slots);
      anyPaused |= step.paused;
    }
    if (anyPaused && slots > 0 && !turnIsTimed) {
      turnIsTimed = true;
      after(TURN_MS, () -> turnIsTimed = false);
    }
  }

  private final class Started implements Run {
    final Job job;
    boolean express = startingExpress && free() == 0;
    boolean paused;
    private final long attainedMicros;
    private final Workers.Step step;
    private final long sinceMs = env.clock().nowMs();
    private long resumedMs = sinceMs;
    private long ranBeforeMs;

    Started(Job job, long attainedMicros, Task task, long maxFuel, Consumer<StepReport> done) {
      this.job = job;
      this.attainedMicros = Math.clamp(attainedMicros, 0, MAX_ATTAINED_MICROS);
      boolean charged = hasHeadStart(job.owner(), attainedMicros);
      step =
          env.workers()
              .run(
                  job,
                  task,
                  maxFuel,
                  report -> {
                    steps.remove(this);
                    if (charged) {
                      headStarts.charge(job.owner(), report.getCpuMicros());
                    }
                    // A check's next step follows in the same lane.
                    startingExpress = express;
                    done.accept(report);
                    startingExpress = false;
                    fill();
                  });
    }

    long ranMs() {
      return ranBeforeMs + (paused ? 0 : env.clock().nowMs() - resumedMs);
    }

    long sizeMicros() {
      return attainedMicros + 1000 * ranMs();
    }

    /** Steps that are owed turns come first, and then the smallest. */
    long rank() {
      long owedTurns = (env.clock().nowMs() - sinceMs - 2 * ranMs() - PATIENCE_MS) / TURN_MS;
      return owedTurns > 0 ? -owedTurns : sizeMicros();
    }

    void setPaused(boolean pause) {
      if (pause != paused) {
        ranBeforeMs = ranMs();
        resumedMs = env.clock().nowMs();
        paused = pause;
        step.setPaused(pause);
        env.monitor().count("cores_pauses", pause ? 1 : 0);
      }
    }

    @Override
    public void cancel() {
      if (steps.remove(this)) {
        step.cancel();
      }
    }
  }
}
