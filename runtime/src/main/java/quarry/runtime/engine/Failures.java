package quarry.runtime.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.model.Join;
import quarry.model.Malformed;
import quarry.model.Piece;
import quarry.model.Rope;
import quarry.runtime.codec.Names;
import quarry.runtime.codec.TaskFailure;
import quarry.runtime.codec.Titles;
import quarry.runtime.sandbox.support.MachineErrors;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.runtime.sandbox.support.Thrown;
import quarry.wire.Failure;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.Vertex;

/** Words a task's failure so that every honest peer signs the same bytes. */
final class Failures {
  private static final int MAX_MESSAGE_CHARS = 2000;
  private static final int MAX_CARRIED_TASK_BYTES = 16 << 20;

  private Failures() {}

  /** Throws what says something about this machine, and nothing about the task. */
  static void rethrowIfLocal(Throwable thrown) {
    if (MachineErrors.includes(thrown)
        || (thrown instanceof StepStopped stop && stop.reason() == StepStopped.Reason.CANCELLED)) {
      throw (Error) thrown;
    }
  }

  static Failure.Builder of(Throwable thrown, @Nullable Object owner) {
    Failure.Builder failure = Failure.newBuilder().setKind(kind(thrown));
    failure.setMessage(Titles.clip(message(thrown), MAX_MESSAGE_CHARS));
    return owner == null ? failure : failure.addPath(Names.of(owner));
  }

  /** The failure with the task that shows it again, unless that is too large. */
  static Held.Failed carrying(Failure.Builder failure, Rope body, int depth, Rope input) {
    Outcome.Builder outcome = Outcome.newBuilder();
    List<Piece> pieces = new ArrayList<>();
    if (body.size() > 0 && (long) body.size() + input.size() <= MAX_CARRIED_TASK_BYTES) {
      failure.setTask(WireTasks.name(body, depth, input));
      outcome.addAllPayloads(failure.getTask().getPayloadsList());
      pieces.addAll(body.stored());
      pieces.addAll(input.stored());
    }
    return new Held.Failed(outcome.setFailure(failure).build(), pieces);
  }

  /** The failure once it has passed through {@code owner}. Join says how long a path may grow. */
  static Held.Failed through(Object owner, Held.Failed failed) {
    Vertex.Builder vertex = Vertex.newBuilder().setOutcome(failed.outcome).addPath(Names.of(owner));
    Join join = new Join(Graph.newBuilder().addVertices(vertex).build(), (index, task) -> {});
    return new Held.Failed(Objects.requireNonNull(join.result()), failed.pieces);
  }

  private static String kind(Throwable thrown) {
    return switch (thrown) {
      case TaskFailure failure -> failure.kind();
      case Malformed unreadable -> TaskFailure.kindOf(unreadable);
      case StepStopped stop ->
          stop.reason() == StepStopped.Reason.FORBIDDEN ? "forbidden" : "limit";
      default -> thrown.getClass().getName();
    };
  }

  private static String message(Throwable thrown) {
    if (thrown instanceof TaskFailure
        || thrown instanceof Malformed
        || thrown instanceof StepStopped) {
      return String.valueOf(thrown.getMessage());
    }
    try {
      return Thrown.messageOf(thrown);
    } catch (RuntimeException | Error inGetMessage) {
      rethrowIfLocal(inGetMessage);
      return "";
    }
  }
}
