package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The objects that a shared task or a search is given, and that other tasks hold too. Such a task
 * is known by its contents, so its bytes must not have their {@link Labels}. They get the numbers
 * 0, 1, 2 instead, which stay with them into the task's value. A continuation that holds the
 * objects then puts each in the place of its number.
 */
public final class Loan {
  /** By their numbers. */
  public final List<Object> objects = new ArrayList<>();

  private final Codec codec;
  private final TaskCodec taskCodec;

  /** For the run of that codec, which was given the objects with their labels. */
  public Loan(Codec codec, TaskCodec taskCodec) {
    this.codec = codec;
    this.taskCodec = taskCodec;
  }

  public Parcel pack(@Nullable Object task) {
    return new Encoder(codec, Style.TASK, taskCodec, new Holders.Draft(this)).encode(task);
  }

  /** Packs a search's problem. What is packed after it has the problem's objects by number. */
  public Parcel packProblem(Object problem) {
    var draft = new Holders.Draft(this);
    draft.written = new ArrayList<>();
    Parcel parcel = new Encoder(codec, Style.TASK, taskCodec, draft).encode(problem);
    taskCodec.problem = new Problem(problem, draft.written, codec);
    return parcel;
  }

  /** What precedes an object that is lent. */
  ByteString markOf(Object object) {
    objects.add(object);
    return Labels.mark(Labels.lent(objects.size() - 1));
  }
}
