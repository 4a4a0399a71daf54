package quarry.core.job;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.model.Hash;
import quarry.wire.Task;

/**
 * Remembers the IDs of tasks with large inputs. Those of one graph may share their bytes, and
 * hashing them all again can take a peer's thread many seconds.
 */
public final class TaskIds {
  private static final int SMALL_BYTES = 1024;
  private static final int SAMPLES = 32;

  /** Equal tasks have equal ones. */
  private record Likeness(int depth, ByteString body, int size, long samples) {
    static Likeness of(Task task) {
      ByteString input = task.getInput();
      long samples = 0;
      for (int i = 1; i <= SAMPLES; i++) {
        samples = 31 * samples + input.byteAt(i * (input.size() / (SAMPLES + 1)));
      }
      return new Likeness(task.getDepth(), task.getBody(), input.size(), samples);
    }
  }

  private record Named(Task task, Hash id) {}

  private final Map<Likeness, Named> latest = new HashMap<>();

  public void add(Task task, Hash id) {
    if (!isSmall(task)) {
      latest.put(Likeness.of(task), new Named(task, id));
    }
  }

  /** Null if the task has to be hashed. */
  public @Nullable Hash find(Task task) {
    Named named = isSmall(task) ? null : latest.get(Likeness.of(task));
    return named != null && isPlainlySame(named.task, task) ? named.id : null;
  }

  /** True only if no equal task was added. */
  public boolean isSurelyNew(Task task) {
    return !isSmall(task) && !latest.containsKey(Likeness.of(task));
  }

  private static boolean isSmall(Task task) {
    return task.getInput().size() <= SMALL_BYTES;
  }

  /** Buffers are compared many bytes at a time, which {@link ByteString#equals} does not do. */
  private static boolean isPlainlySame(Task one, Task other) {
    return one.getTile() == other.getTile()
        && one.getSeat() == other.getSeat()
        && one.getPayloadsList().equals(other.getPayloadsList())
        && one.getInput()
            .asReadOnlyByteBufferList()
            .equals(other.getInput().asReadOnlyByteBufferList());
  }
}
