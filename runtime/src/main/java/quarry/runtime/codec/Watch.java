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
 * to an object that they share, and a view shows what is done to its original; here each is a copy.
 * So such an object is marked in the bytes of each task that it is passed to, and a task that
 * leaves it changed fails.
 */
final class Watch {
  /** A marked object as it arrived. */
  private record Given(
      byte mark, Object object, Object state, @Nullable JobType holder, int component) {}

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
  private @Nullable IdentityHashMap<Object, Byte> marks;

  Watch(Codec codec) {
    this.codec = codec;
  }

  void clear() {
    if (marks != null || !waiters.isEmpty()) {
      marks = null;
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

  /** The tag that must precede the object in what is being packed, or 0. */
  byte markOf(Object object, Style style) {
    byte mark = marks == null ? 0 : marks.getOrDefault(object, (byte) 0);
    if (mark == Tag.TIED) {
      return mark;
    }
    return style == Style.TASK && isAwaited(object) ? Tag.AWAITED : 0;
  }

  private boolean isAwaited(Object object) {
    if ((waiters.isEmpty() && marks == null) || !canChange(object)) {
      return false;
    }
    Object original = Views.original(object);
    for (Waiter waiter : waiters) {
      if (waiter.reads == null) {
        waiter.reads = readBy(waiter.code);
      }
      if (waiter.reads.contains(original)) {
        return true;
      }
    }
    return marks != null && marks.containsKey(original);
  }

  /** A marked object has arrived. It needs no check if the running code cannot write to it. */
  void arrived(
      byte mark, Object object, boolean mayBeWritten, @Nullable JobType holder, int component) {
    if (marks == null) {
      marks = new IdentityHashMap<>();
    }
    marks.put(Views.original(object), mark);
    marks.put(object, mark);
    if (mayBeWritten && canChange(object)) {
      given.add(new Given(mark, object, stateOf(object), holder, component));
    }
  }

  void failIfChanged() {
    for (int i = 0; i < given.size(); i++) {
      Given one = given.get(i);
      if (!isUnchanged(one)) {
        throw TaskFailure.mistake(
            "a task changes an array or collection"
                + Names.ofComponent(one.holder, one.component)
                + (one.mark == Tag.TIED
                    ? " that travelled with a view of the same elements, and the two are now"
                        + " apart: make the view in the task that uses it"
                    : " that a waiting task also reads, and that task has its own copy: return"
                        + " the data as the task's value, or give the task a copy"));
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
          open.add(Views.original(next));
        }
      }
    }
    return seen;
  }

  private static Set<Object> identitySet() {
    return Collections.newSetFromMap(new IdentityHashMap<>());
  }
}
