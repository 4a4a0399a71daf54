package quarry.runtime.engine;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import quarry.api.Attempt;
import quarry.runtime.codec.TaskFailure;
import quarry.wire.Vertex;

/**
 * An {@code any} whose tasks may write to something that others hold too. Such a task fails, and a
 * true task to its right must not outweigh that: plain Java would have seen the write. So the join
 * is a {@code first} over the tasks, which passes over all other failures. If none is true, a plain
 * {@code any} of the same tasks gives false or the leftmost failure.
 */
final class OrderedAny {
  private OrderedAny() {}

  /** Takes the plain join. Its ranges are ordered too, when they are opened. */
  static Node of(Node any, Planner planner) {
    for (Object input : any.inputs) {
      if (input instanceof Range range) {
        range.isOrdered = true;
      }
    }
    int count = any.inputs.length;
    if (count < 2) {
      return any;
    }
    Object[] tasks = new Object[count];
    Object[] weighed = new Object[count + 1];
    for (int i = 0; i < count; i++) {
      Node task =
          any.inputs[i] instanceof Node step ? step : over(Vertex.Kind.SPAWN, any.inputs[i], any);
      // A gate of its own is shared, since a slot's mark would hide a truth value.
      Node truth = over(Vertex.Kind.ANY, task, any);
      truth.shared = true;
      tasks[i] = truth;
      Node attempt = over(Vertex.Kind.ATTEMPT, truth, any);
      // With shared tasks, a second pass gets past a task that has no end.
      attempt.takesEndless = !planner.codec.hasSharedTasks;
      weighed[i] = planner.then(attempt, Body.WEIGH);
    }
    weighed[count] = planner.then(new Node(Vertex.Kind.ANY, tasks, any.depth), Body.WEIGH);
    Node ordered = planner.then(new Node(Vertex.Kind.FIRST, weighed, any.depth), Body.WEIGH);
    long bytes = 4L * Planner.VERTEX_BYTES * count;
    planner.add(bytes);
    ordered.spawnedBytes = any.spawnedBytes + bytes;
    return ordered;
  }

  private static Node over(Vertex.Kind kind, Object input, Node any) {
    return new Node(kind, new Object[] {input}, any.depth);
  }

  /** The continuation after each attempt, after the plain join, and after the {@code first}. */
  static Object weigh(@Nullable Object input) {
    if (input instanceof Optional<?> found) {
      return found.isPresent();
    }
    Object value = input;
    if (input instanceof Attempt<?> attempt) {
      String error = attempt.error();
      if (error != null && isWrite(error)) {
        String[] parts = error.split(": ", 2);
        throw new TaskFailure(parts[0], parts[1]);
      }
      value = attempt.value();
    }
    return Boolean.TRUE.equals(value) ? Optional.of(true) : Optional.empty();
  }

  private static boolean isWrite(String error) {
    return error.startsWith("mistake: a task changes ")
        || (error.startsWith("forbidden: ") && error.contains("read-only"));
  }
}
