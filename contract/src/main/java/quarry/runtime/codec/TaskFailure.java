package quarry.runtime.codec;

import quarry.model.Malformed;

/** The runtime fails a task, with a message that is the same on every peer. */
public final class TaskFailure extends RuntimeException {
  private final String kind;

  public TaskFailure(String kind, String message) {
    super(message);
    this.kind = kind;
  }

  /** The author broke a rule of the API. */
  public static TaskFailure mistake(String message) {
    return new TaskFailure("mistake", message);
  }

  public static TaskFailure limit(String message) {
    return new TaskFailure("limit", message);
  }

  public String kind() {
    return kind;
  }

  /** A join's list adds a level to its values, which shows only when that list is read. */
  public static String kindOf(Malformed unreadable) {
    return Sizes.TOO_DEEP.equals(unreadable.getMessage()) ? "limit" : "mistake";
  }
}
