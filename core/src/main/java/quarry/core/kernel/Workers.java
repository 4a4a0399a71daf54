package quarry.core.kernel;

import java.util.List;
import java.util.function.Consumer;
import quarry.core.job.Job;
import quarry.wire.StepReport;
import quarry.wire.Task;

/** Runs steps of job code, away from the peer's thread. */
public interface Workers {
  long ANY_FUEL = Long.MAX_VALUE;

  boolean supports(int runtimeVersion);

  /**
   * Starts a step at once, beside any that are running: the caller counts the slots. The job's
   * blobs are on the disk. The callback runs once, later, on the peer's thread, unless the step is
   * cancelled. A step whose reported fuel would be at most {@code maxFuel} always ends normally;
   * one that needs more may end with {@code out_of_fuel}, and does so before it has used much more.
   *
   * <p>A worker does not wait between steps. It goes on with the report's begun vertex, or else
   * with the leftmost ready task of the deepest open graph, and with what is left of a bound on
   * fuel; under a bound it solves no checked task unasked. That work is kept if the callback starts
   * the same step before it returns. After a report that was {@code held} it is worth keeping,
   * whatever else waits.
   */
  Step run(Job job, Task task, long maxFuel, Consumer<StepReport> done);

  /**
   * A hint for the very next {@link #run}: after that task, the worker may go on with these, in the
   * same way and on the same fuel.
   */
  default void expect(List<Task> later) {}

  /** This peer has nothing more to do for the job, for now. */
  void forget(Job job);

  /** A running step. */
  interface Step {
    /**
     * Frees its core within a few milliseconds and keeps its state, or lets it go on. A step that
     * was about to end may still do so.
     */
    void setPaused(boolean paused);

    /** Frees its core for good. */
    void cancel();
  }
}
