package quarry.runtime.engine;

import com.google.protobuf.UnsafeByteOperations;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import quarry.wire.Task;

/**
 * A submission is small, since it goes with every loan. So a large root task travels as an input,
 * which the job cannot see, and the submission has a task with no body in its place.
 */
public final class LargeRoot {
  /** No file has this name. */
  public static final String INPUT = "/";

  public static final Task STAND_IN = Task.getDefaultInstance();

  private static final int MAX_SMALL_BYTES = 128 << 10;

  private LargeRoot() {}

  public static boolean isLarge(Task root) {
    return root.getBody().size() > MAX_SMALL_BYTES;
  }

  /** The task itself, unless it stands in for the root. */
  public static Task resolve(Task task, Map<String, byte[]> inputs) {
    byte[] body = inputs.get(INPUT);
    return body != null && task.equals(STAND_IN)
        ? Task.newBuilder().setBody(UnsafeByteOperations.unsafeWrap(body)).build()
        : task;
  }

  static SortedMap<String, byte[]> hiddenFrom(SortedMap<String, byte[]> inputs) {
    if (!inputs.containsKey(INPUT)) {
      return inputs;
    }
    SortedMap<String, byte[]> files = new TreeMap<>(inputs);
    files.remove(INPUT);
    return files;
  }
}
