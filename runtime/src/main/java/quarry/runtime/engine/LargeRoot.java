package quarry.runtime.engine;

import quarry.runtime.inputs.JobInputs;
import quarry.wire.Task;

/**
 * A submission is small, since it goes with every loan. So a large root task travels as an input,
 * which the job cannot see, and the submission has a task with no body in its place.
 */
public final class LargeRoot {

  public static final Task STAND_IN = Task.getDefaultInstance();

  private static final int MAX_SMALL_BYTES = 128 << 10;

  private LargeRoot() {}

  public static boolean isLarge(Task root) {
    return root.getBody().size() > MAX_SMALL_BYTES;
  }

  /** The task itself, unless it stands in for the root. */
  public static Task resolve(Task task, JobInputs inputs) {
    return task.equals(STAND_IN) ? Task.newBuilder().setBody(inputs.largeRoot()).build() : task;
  }
}
