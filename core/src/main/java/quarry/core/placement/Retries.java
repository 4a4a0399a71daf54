package quarry.core.placement;

import quarry.core.kernel.Reasons;
import quarry.core.kernel.Timings;
import quarry.model.Hash;
import quarry.wire.Task;

/** When to try again a task that no machine could finish. That is never the task's outcome. */
public final class Retries {
  private static final int QUICK_TRIES = 3;

  private int tries;
  private String reason = "";

  /** Notes one more failure, and gives the time to wait. */
  public long failed(String why) {
    note(why);
    int slowTries = ++tries - QUICK_TRIES;
    return slowTries <= 0
        ? 0
        : Math.min(Timings.LAST_RETRY_MS, Timings.FIRST_RETRY_MS << Math.min(slowTries - 1, 10));
  }

  /** Notes a failure that cost no core, and so adds nothing to the waits. */
  void missed(String why) {
    note(why);
    tries = Math.max(1, tries);
  }

  /** Notes why it waits, where no machine is to blame. */
  public void note(String why) {
    reason = Reasons.clipped(why);
  }

  /** Carries on an earlier host's count from its first slow try, since that host may lie. */
  long failedBefore(String why) {
    tries = QUICK_TRIES;
    return failed(why);
  }

  public boolean any() {
    return tries > 0;
  }

  public String reason() {
    return reason;
  }

  public String describeTry(Hash taskId, Task task) {
    return "task %s at depth %d is being tried again; the last time, %s"
        .formatted(taskId, task.getDepth(), reason);
  }

  public String describe(Hash taskId, Task task) {
    String after = tries > 1 ? " after " + tries + " tries" : "";
    return "task %s at depth %d is held%s: %s".formatted(taskId, task.getDepth(), after, reason);
  }
}
