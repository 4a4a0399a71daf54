package quarry.runtime.search;

import org.jspecify.annotations.Nullable;
import quarry.runtime.codec.Parcel;
import quarry.wire.Note;
import quarry.wire.Outcome;
import quarry.wire.SearchTask;
import quarry.wire.Task;

/** What one step of a search needs from the engine that runs it. */
public interface Engine {
  /** The author's problem. */
  Parcel problem();

  /** The task's. */
  int depth();

  /** Whether the task waited for a value, and got one. */
  boolean hasInput();

  /** The value that the task waited for. */
  @Nullable Object input();

  /** Another task of the same search, so many levels deeper than this one. */
  Task task(SearchTask task, int deeper);

  Outcome outcome(@Nullable Object value);

  Outcome packedOutcome(Parcel value);

  /**
   * Throws what says something about this machine, and nothing about the job.
   *
   * @param shows a task that fails in the same way, given this step's input
   */
  Outcome failure(Throwable thrown, @Nullable Object node, SearchTask shows);

  /** The host's clock. It blocks while the step is paused. */
  long nanos();

  /** Whether others have come to want work since the step was ordered. */
  boolean isHurried();

  /** Whether it is part of a larger step, whose report has no place for advice. */
  boolean isInlined();

  /** Sends a note to another worker. Only a step whose order names its host does. */
  void post(Note note);

  /** The leaves that the step may prune with. */
  Incumbents incumbents();
}
