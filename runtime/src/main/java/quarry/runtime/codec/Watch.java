package quarry.runtime.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.api.Task;
import quarry.runtime.sandbox.Identity;
import quarry.runtime.sandbox.JobRecord;
import quarry.runtime.sandbox.Shape;

/**
 * Finds writes that would be lost. In plain Java a waiting task sees what the tasks before it did
 * to an object that they share; here each has a copy. So such an object is marked in their bytes,
 * and in those of the tasks that they pass it to, and a task that leaves it changed fails.
 */
final class Watch {
  /** A marked object as it arrived. */
  private record Given(Object object, Object state, @Nullable JobType holder, int component) {}

  /** A waiting task that the tasks being packed come before. */
  private static final class Waiter {
    final Object code;
    @Nullable Set<Object> reads;

    Waiter(Object code) {
      this.code = code;
    }
  }

  private final Codec codec;
  private final List<Waiter> waiters = new ArrayList<>();
  private final List<Given> given = new ArrayList<>();
  private @Nullable Set<Object> marked;

  Watch(Codec codec) {
    this.codec = codec;
  }

  void clear() {
    if (marked != null || !waiters.isEmpty()) {
      marked = null;
      waiters.clear();
      given.clear();
    }
  }

  void push(Object waiter) {
    waiters.add(new Waiter(waiter));
  }

  void pop() {
    waiters.removeLast();
  }

  /** Whether the object needs the mark in a task that is being packed. */
  boolean covers(Object object) {
    if ((waiters.isEmpty() && marked == null) || !canChange(object)) {
      return false;
    }
    for (Waiter waiter : waiters) {
      if (waiter.reads == null) {
        waiter.reads = readBy(waiter.code);
      }
      if (waiter.reads.contains(object)) {
        return true;
      }
    }
    return marked != null && marked.contains(object);
  }

  /** A marked object has arrived. It needs no check if the running code cannot write to it. */
  void arrived(Object object, boolean mayBeWritten, @Nullable JobType holder, int component) {
    if (marked == null) {
      marked = identitySet();
    }
    marked.add(object);
    if (mayBeWritten && canChange(object)) {
      given.add(new Given(object, stateOf(object), holder, component));
    }
  }

  void failIfChanged() {
    for (int i = 0; i < given.size(); i++) {
      if (!isUnchanged(given.get(i))) {
        throw TaskFailure.mistake(
            "a task changes an array or collection"
                + Names.ofComponent(given.get(i).holder, given.get(i).component)
                + " that a waiting task also reads, and that task has its own copy:"
                + " return the data as the task's value, or give the task a copy");
      }
    }
  }

  private static boolean canChange(Object object) {
    if (object instanceof JobRecord || object instanceof String) {
      return false;
    }
    Kind kind = Kind.of(object);
    return kind != null ? kind.canChange() : object.getClass().isArray();
  }

  private static Object stateOf(Object object) {
    if (object instanceof Object[] elements) {
      return Arrays.asList(elements.clone());
    }
    Kind kind = Kind.of(object);
    return kind != null ? kind.parts(object) : Bulk.copyOf(object);
  }

  private static boolean isUnchanged(Given given) {
    if (!(given.state instanceof List<?> before)) {
      return Objects.deepEquals(given.object, given.state);
    }
    Object[] now = ((List<?>) stateOf(given.object)).toArray();
    // Some parts are made anew each time that an object is taken apart.
    return Arrays.equals(
        before.toArray(),
        now,
        (a, b) ->
            Identity.same(a, b)
                    || ((a instanceof String || a instanceof long[] || a instanceof Enum[])
                        && Objects.deepEquals(a, b))
                ? 0
                : 1);
  }

  /** A lambda often captures its whole task, so only the components that it reads count. */
  private Set<Object> readBy(Object waiter) {
    Set<Object> seen = identitySet();
    if (!(waiter instanceof JobRecord code)) {
      return seen;
    }
    Set<String> fieldsRead = codec.typeOf(code).footprint.fieldsRead();
    List<@Nullable Object> open = new ArrayList<>(List.of(code));
    while (!open.isEmpty()) {
      Object next = open.removeLast();
      if (next == null || Constants.isPlain(next) || !seen.add(next)) {
        continue;
      }
      switch (next) {
        case JobRecord record -> {
          JobType type = codec.typeOf(record);
          @Nullable Object[] fields = record.quarry$fields();
          for (int component : type.varying(Style.TASK)) {
            if (!(record instanceof Task)
                || Shape.isLambda(type.type)
                || fieldsRead.contains(type.fieldId(component))) {
              open.add(fields[component]);
            }
          }
        }
        case Object[] elements -> Collections.addAll(open, elements);
        case Optional<?> optional -> open.add(optional.orElse(null));
        default -> {
          Kind kind = Kind.of(next);
          open.addAll(kind == null ? List.of() : kind.parts(next));
        }
      }
    }
    return seen;
  }

  private static Set<Object> identitySet() {
    return Collections.newSetFromMap(new IdentityHashMap<>());
  }
}
