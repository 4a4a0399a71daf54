package quarry.runtime.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds writes that would be lost. In plain Java a task sees what the tasks before it did to an
 * object that they share; here each has a copy. So such an object is marked in the bytes of each
 * task that it is passed to, and a task that leaves it changed fails.
 */
final class Watch {
  /** An object as it arrived, in that component of that record. */
  private record Given(Object object, Object state, @Nullable JobType holder, int component) {}

  private final Equivalence equivalence;
  private final List<Given> given = new ArrayList<>();

  Watch(boolean comparesObjects) {
    equivalence = new Equivalence(comparesObjects);
  }

  void clear() {
    given.clear();
  }

  /** Other tasks have the object as it is now. A row of a table may give its source. */
  void add(Object object, Table.@Nullable Place source, @Nullable JobType holder, int component) {
    if (Traits.canChange(object)) {
      given.add(new Given(object, source != null ? source : stateOf(object), holder, component));
    }
  }

  /** {@code running} says where the code is, for an object that arrived in no record. */
  void failIfChanged(Supplier<String> running) {
    for (int i = 0; i < given.size(); i++) {
      Given one = given.get(i);
      if (!matches(one.state, one.object, equivalence)) {
        throw TaskFailure.mistake(
            "a task changes "
                + nameOf(one.object)
                + (one.holder == null
                    ? running.get()
                    : Names.ofComponent(one.holder, one.component))
                + " that another task holds too, and that task would not see the change: change a"
                + " copy of what is shared, and return the data as the task's value. A view holds its whole"
                + " collection, a lambda all that it captures, and a waiter all of a slot's value");
      }
    }
  }

  /** Names the first object that is no longer as it arrived. */
  Optional<String> firstChanged() {
    return given.stream()
        .filter(one -> !matches(one.state, one.object, equivalence))
        .map(one -> nameOf(one.object))
        .findFirst();
  }

  private static String nameOf(Object object) {
    return switch (Kinds.of(object)) {
      case OWN_OBJECT ->
          object instanceof Comparator
              ? "a comparator"
              : Hints.objectOf(object.getClass().getName());
      case ATOMIC_BOOLEAN, ATOMIC_INT, ATOMIC_LONG, ATOMIC_REFERENCE -> "an atomic variable";
      case TEXT -> "a StringBuilder";
      case ENTRY -> "an entry";
      case null, default -> "an array or collection";
    };
  }

  /** Two copies of one object differ only if it was changed between the making of two tasks. */
  static void mustBeAlike(Object first, Object second, @Nullable JobType holder, int component) {
    if (Traits.canChange(first)
        && !matches(
            Traits.isPrimitiveArray(first) ? first : stateOf(first),
            second,
            new Equivalence(false))) {
      throw TaskFailure.mistake(
          nameOf(first)
              + Names.ofComponent(holder, component)
              + " was changed after one task was made with it, and has come back from two: give"
              + " each task a copy");
    }
  }

  /** A list of parts, or else something for {@code deepEquals}. */
  private static Object stateOf(Object object) {
    if (object instanceof Object[] elements) {
      return Arrays.asList(elements.clone());
    }
    Kind kind = Kinds.of(object);
    if (kind == null) {
      return Bulk.copyOf(object);
    }
    List<@Nullable Object> parts = Parts.of(kind, object);
    return kind == Kind.BITS || kind == Kind.TEXT
        ? parts.toArray()
        : parts.subList(kind.header, parts.size());
  }

  @SuppressWarnings("unchecked")
  private static boolean matches(Object state, Object object, Equivalence equivalence) {
    if (state instanceof Table.Place source) {
      return source.holds(object);
    }
    Object now = Traits.isPrimitiveArray(object) ? object : stateOf(object);
    if (!(state instanceof List<?> && now instanceof List<?>)) {
      return Objects.deepEquals(state, now);
    }
    var before = (List<@Nullable Object>) state;
    var after = (List<@Nullable Object>) now;
    if (equivalence.inOrder(before, after)) {
      return true;
    }
    Kind kind = Kinds.of(object);
    return kind != null
        && (kind.isUnordered() || EqualTables.maySort(kind))
        && before.size() == after.size()
        && equivalence.inAnyOrder(before, after, kind.partsPerElement());
  }
}
