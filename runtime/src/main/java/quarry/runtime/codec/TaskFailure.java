package quarry.runtime.codec;

import quarry.runtime.sandbox.support.MachineErrors;
import quarry.runtime.sandbox.support.StepStopped;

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

  /** Whether the job's own code threw it, as against the runtime or this machine. */
  static boolean isTheJobs(Throwable thrown) {
    return !(thrown instanceof TaskFailure
        || thrown instanceof StepStopped
        || MachineErrors.includes(thrown));
  }

  public String kind() {
    return kind;
  }
}
