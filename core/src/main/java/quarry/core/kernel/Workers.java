package quarry.core.kernel;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import quarry.core.job.Job;
import quarry.wire.InputRange;
import quarry.wire.Note;
import quarry.wire.Payload;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/** Runs steps of job code, away from the peer's thread. */
public interface Workers {

  /** The names of the runtimes that this machine has. None goes while the process lasts. */
  default List<String> runtimes() {
    return List.of();
  }

  default Tenants tenants() {
    return Tenants.FREE;
  }

  /** Whether this machine has the job's runtime, and the memory that it declares. */
  boolean canRun(Job job);

  /** The most memory that one task can have here. */
  default int heapMib() {
    return Integer.MAX_VALUE;
  }

  /** Tasks of the job will come soon, and its blobs are on the disk. {@link #forget} follows. */
  default void prepare(Job job) {}

  /** Whether another step of the job fits beside those that are running. */
  default boolean hasRoom(Job job) {
    return true;
  }

  /** Whether the job's steps take memory that those of other such jobs may have to wait for. */
  default boolean takesRoom(Job job) {
    return false;
  }

  /**
   * Whether a worker has lately been started for the job's researcher, in memory that others take
   * turns at. Their steps should use it before it is replaced.
   */
  default boolean hasTurn(Job job) {
    return false;
  }

  /** How many of the job's steps the memory would hold side by side. At least 1. */
  default int stepsThatFit(Job job) {
    return Integer.MAX_VALUE;
  }

  /** The most that a job may declare, if its step is to fit beside those that are running. */
  default int freeMib() {
    return Integer.MAX_VALUE;
  }

  /**
   * Starts a step at once, beside any that are running: the caller counts the slots. The job's code
   * and the task's payloads are on the disk. The callback runs once, later, on the peer's thread,
   * unless the step is cancelled. The payloads that its report names are on the disk by then.
   *
   * <p>A report's begun task is kept running if the callback orders it, not as a check, before it
   * returns. Otherwise it is cancelled.
   */
  Step run(Job job, StepOrder order, Consumer<StepReport> done);

  /**
   * How much time a check of the task, named by the first eight bytes of its ID, would save by
   * taking up a very long step that has run here. It is vast if that has ended.
   */
  default long longRunMs(long task) {
    return 0;
  }

  /** Names who takes the notes that workers send. It is called on the peer's thread. */
  default void onNote(BiConsumer<Job, Note> listener) {}

  /** Passes a note to the workers that have sent one in the job. */
  default void hear(Job job, Note note) {}

  /** This peer has nothing more to do for the job, for now. */
  void forget(Job job);

  /** Brings payloads of a job's inputs to the disk, for one step. */
  interface InputSupply {
    InputSupply NONE = (_, _) -> {};

    /**
     * The step cannot go on without it. A range with no size stands for its whole chunk. The
     * callback gets the range's bytes, or none once the chunk is on the disk. Failing both, the
     * step is cancelled.
     */
    void await(InputRange range, Consumer<ByteString> arrived);

    /** The step will soon read these. */
    default void prefetch(List<Payload> chunks) {}
  }

  /** A running step. */
  interface Step {
    /**
     * Frees its core within a few milliseconds and keeps its state, or lets it go on. A step that
     * was about to end may still do so.
     */
    void setPaused(boolean paused);

    /** The step is eager from now on. */
    void hurry();

    /** Call it in the event that starts the step, if its job has inputs. */
    default void supplyFrom(InputSupply supply) {}

    /** Its CPU time so far, as far as that can be seen before it reports. */
    default long cpuMicros() {
      return 0;
    }

    /** Frees its core for good. */
    void cancel();
  }
}
