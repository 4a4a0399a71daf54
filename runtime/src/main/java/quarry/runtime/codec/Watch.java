package quarry.runtime.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.Identity;
import quarry.runtime.sandbox.JobRecord;

/**
 * Finds writes that would be lost. In plain Java a task sees what the tasks before it did to an
 * object that they share, and a view shows what is done to its original; here each is a copy. So
 * such an object is marked in the bytes of each task that it is passed to, and a task that leaves
 * it changed fails.
 */
final class Watch {
  /** A marked object as it arrived. */
  private record Given(
      byte mark, Object object, Object state, @Nullable JobType holder, int component) {}

  private final List<Given> given = new ArrayList<>();
  private @Nullable IdentityHashMap<Object, Byte> marks;

  /** Otherwise no array of primitives need be hashed. */
  private boolean marksPrimitives;

  void clear() {
    if (marks != null || !given.isEmpty()) {
      marks = null;
      marksPrimitives = false;
      given.clear();
    }
  }

  /** The mark that the object, or what it is a view of, arrived with; or 0. */
  byte markOf(Object object) {
    if (marks == null || (!marksPrimitives && isPrimitiveArray(object))) {
      return 0;
    }
    Byte mark = marks.get(object);
    if (mark != null) {
      return mark;
    }
    return canChange(object) && marks.containsKey(Views.original(object)) ? Tag.WATCHED : 0;
  }

  /** A marked object has arrived. It needs no check if the running code cannot write to it. */
  void arrived(
      byte mark,
      Object object,
      Table.@Nullable Place source,
      boolean mayBeWritten,
      @Nullable JobType holder,
      int component) {
    // Its label marks it wherever it goes, and nothing can be a view of it.
    if (mark != Tag.LABELLED || !isPrimitiveArray(object)) {
      marks = marks == null ? new IdentityHashMap<>() : marks;
      byte kept = mark == Tag.LABELLED ? Tag.WATCHED : mark;
      marks.putIfAbsent(Views.original(object), kept);
      marks.putIfAbsent(object, kept);
      marksPrimitives |= isPrimitiveArray(object);
    }
    if (mayBeWritten && canChange(object)) {
      given.add(
          new Given(mark, object, source != null ? source : stateOf(object), holder, component));
    }
  }

  void failIfChanged() {
    for (int i = 0; i < given.size(); i++) {
      Given one = given.get(i);
      if (!matches(one.state, one.object, Watch::isSamePart)) {
        throw TaskFailure.mistake(
            "a task changes an array or collection"
                + Names.ofComponent(one.holder, one.component)
                + (one.mark == Tag.TIED
                    ? " that travelled with a view of the same elements, or that a static memo table"
                        + " holds too: change a copy of it, or make the view in the task that uses it"
                    : " that another task holds too, and that task would not see the change:"
                        + " change a copy of it, and return the data as the task's value"));
      }
    }
  }

  /** Two copies of one object differ only if it was changed between the making of two tasks. */
  static void mustBeAlike(Object first, Object second, @Nullable JobType holder, int component) {
    boolean alike =
        (!canChange(first)
            || matches(
                isPrimitiveArray(first) ? first : stateOf(first),
                second,
                (a, b) -> !(Constants.isPlain(a) || a instanceof String) || Objects.equals(a, b)));
    if (!alike) {
      throw TaskFailure.mistake(
          "an array or collection"
              + Names.ofComponent(holder, component)
              + " was changed after one task was made with it, and has come back from two: give"
              + " each task a copy");
    }
  }

  static boolean canChange(Object object) {
    if (object instanceof JobRecord || object instanceof String) {
      return false;
    }
    Kind kind = Kind.of(object);
    return kind != null ? kind.canChange() : object.getClass().isArray();
  }

  private static boolean isPrimitiveArray(Object object) {
    return object.getClass().isArray() && !(object instanceof Object[]);
  }

  private static Object stateOf(Object object) {
    if (object instanceof Object[] elements) {
      return Arrays.asList(elements.clone());
    }
    Kind kind = Kind.of(object);
    if (kind == null) {
      return Bulk.copyOf(object);
    }
    List<@Nullable Object> parts = kind.parts(object);
    return kind.header() == 0 ? parts : parts.subList(kind.header(), parts.size());
  }

  private static boolean matches(
      Object state, Object object, BiPredicate<@Nullable Object, @Nullable Object> same) {
    if (!(state instanceof List<?> before)) {
      return state instanceof Table.Place source
          ? source.holds(object)
          : Objects.deepEquals(object, state);
    }
    Object[] now = ((List<?>) stateOf(object)).toArray();
    return Arrays.equals(before.toArray(), now, (a, b) -> same.test(a, b) ? 0 : 1);
  }

  /** Some parts are made anew each time that an object is taken apart. */
  private static boolean isSamePart(@Nullable Object a, @Nullable Object b) {
    return Identity.same(a, b)
        || ((a instanceof String || a instanceof long[]) && Objects.deepEquals(a, b));
  }
}
