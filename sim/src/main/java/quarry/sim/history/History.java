package quarry.sim.history;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What clients sent and saw in one run, simulated or real. Times are milliseconds on one clock.
 * Whoever runs the clients appends to the lists, from one thread.
 *
 * @param ran the IDs of jobs of which some step is known to have run
 */
public record History(
    List<Plan> plans,
    List<Attempt> attempts,
    List<Cancel> cancels,
    List<Sighting> sightings,
    List<String> ran) {

  public static History empty() {
    return new History(
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>());
  }

  /**
   * A computation that a researcher wants, and what a sequential run makes of it.
   *
   * @param name unique in the history
   * @param state {@link State#DONE} or {@link State#FAILED}
   * @param result the value or failure, in the same text as a {@link Sighting} has it
   * @param longestTaskMs 0 if it was not measured
   */
  public record Plan(
      String name,
      String researcher,
      State state,
      String result,
      int collusion,
      long cpuMs,
      long criticalPathMs,
      long longestTaskMs) {}

  /** How a submission was answered. */
  public enum Reply {
    SAVED,
    BUSY,
    REFUSED,
    /** The client could not tell, and said so. */
    UNKNOWN,
    /** The client reached no peer, signed nothing, and said so. */
    UNREACHABLE,
    /** The run ended and the client had still said nothing. */
    NONE
  }

  /**
   * One try at submitting a plan. It has an ID if it got as far as being signed.
   *
   * @param fileBytes of the job's code and inputs
   */
  public record Attempt(
      String plan, long sentMs, long answeredMs, Reply reply, @Nullable String id, long fileBytes) {
    /** For a job whose files take no time to carry. */
    public Attempt(String plan, long sentMs, long answeredMs, Reply reply, @Nullable String id) {
      this(plan, sentMs, answeredMs, reply, id, 0);
    }
  }

  /** The owner asked for the job to be cancelled. */
  public record Cancel(String id, long sentMs) {}

  /** What a client was told about a job. */
  public enum State {
    RUNNING,
    /** It runs, and has an outcome on which its keepers cannot decide. */
    NOT_FINAL,
    DONE,
    FAILED,
    CANCELLED,
    NO_SUCH_JOB;

    public boolean isFinal() {
      return this == DONE || this == FAILED || this == CANCELLED;
    }
  }

  /** One answer about a job. The result is empty unless it has an outcome. */
  public record Sighting(String id, long askedMs, long answeredMs, State state, String result) {}
}
