package quarry.runtime.sandbox.support;

import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.api.Form;

/**
 * The objects that a {@code PerTask} initialiser has made, and that the job knows by identity, as
 * in {@code node == LEAF}. The next task makes its own, which must not pass for another object.
 *
 * <p>One of a plain class has the same even hash code in each task, so a task fails when it
 * compares two such twins. Any other has no word for that, and may not leave its task.
 */
public final class RemadeConstants {
  private static final int MAX_SEARCHED = 10_000;
  private static final String ADVICE =
      "mark only the fields that change, and keep constants in unmarked ones, or hand on a copy";

  /** Among the compared classes: the JDK may compare elements that are arrays of any class. */
  public static final String ANY_ARRAY = "[";

  /** The same for two collections, of which one may have come down from a parent. */
  public static final String ANY_ARRAY_IN_TWO = "[[";

  private static final int MAX_ELEMENT_LENGTH = 64;

  /**
   * One of them.
   *
   * @param place that of the initialiser
   * @param isAConstant tells from all that leaves with the object whether it counts as one
   */
  record Remade(Object object, String field, String place, Predicate<Set<Object>> isAConstant) {}

  /** Marks a class with a field that the job writes. Each task fills a tally of its own. */
  public interface Tally {}

  private static final ClassValue<Boolean> EQUALS_ONLY_ITSELF =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return Arrays.stream(type.getMethods())
              .anyMatch(it -> it.getName().equals("equals") && it.isSynthetic());
        }
      };

  private RemadeConstants() {}

  /** For rewritten code: {@code ==} and the default {@code equals}, in a job with marked fields. */
  public static boolean same(@Nullable Object a, @Nullable Object b) {
    return same(a, b, false);
  }

  /** The same for {@code other == this}, by which a method may refuse to merge with itself. */
  public static boolean sameAsThis(@Nullable Object a, @Nullable Object b) {
    return same(a, b, true);
  }

  private static boolean same(@Nullable Object a, @Nullable Object b, boolean isWithThis) {
    if (Identity.same(a, b)) {
      return true;
    }
    if (a instanceof JobInstance one
        && b instanceof JobInstance other
        && isRemade(one)
        && one.quarry$word() == other.quarry$word()
        && one.getClass() == other.getClass()
        && EQUALS_ONLY_ITSELF.get(one.getClass())
        && !areOtherTasksTallies(one, other, isWithThis)
        && !isAskedByATree()) {
      throw Guards.forbiddenHere(
          "compares two objects of the class "
              + one.getClass().getName()
              + " that a @PerTask initialiser made in different tasks. Such a constant cannot"
              + " travel, since each task makes its own: "
              + ADVICE);
    }
    return false;
  }

  static boolean isRemade(JobInstance object) {
    return object.quarry$word() > 0 && object.quarry$word() % 2 == 0;
  }

  private static boolean areOtherTasksTallies(Object one, Object other, boolean isWithThis) {
    Set<Object> own = PerTaskState.current().own;
    return isWithThis
        && !own.contains(one)
        && !own.contains(other)
        && (one instanceof Tally || partsOf(one).anyMatch(it -> it != null && !hasOneIdentity(it)));
  }

  /** A tree asks whether two comparators are equal only to choose the quicker way. */
  private static boolean isAskedByATree() {
    return StackWalker.getInstance()
        .walk(frames ->
            frames
                .dropWhile(it -> !it.getMethodName().equals("equals"))
                .dropWhile(it -> it.getMethodName().equals("equals"))
                .limit(1)
                .anyMatch(it ->
                    it.getClassName().startsWith("java.util.Tree")
                        && it.getMethodName().endsWith("All")));
  }

  /**
   * For rewritten code: the initialiser has left this value in a field.
   *
   * @param isFilled tasks write to its arrays, which are then tallies unless they begin with more
   *     than zeros
   * @param classes the names of the compared classes, each between two semicolons
   */
  public static void note(
      @Nullable Object value,
      boolean isCompared,
      boolean isFilled,
      String classes,
      String field,
      String place) {
    if (Initialisers.areRunning()) {
      return;
    }
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    List<@Nullable Object> found = new ArrayList<>(Collections.singleton(value));
    for (int i = 0; i < found.size(); i++) {
      Object next = found.get(i);
      if (next == null || hasOneIdentity(next) || !seen.add(next)) {
        continue;
      }
      boolean hasComparedClass = classes.contains(";" + next.getClass().getName() + ";");
      List<Remade> remade = PerTaskState.current().remade;
      if ((i == 0 && isCompared) || (hasComparedClass && !isBlank(next))) {
        remade.add(new Remade(next, field, place, _ -> true));
      } else if (hasComparedClass && !isFilled) {
        remade.add(new Remade(next, field, place, _ -> isBlank(next)));
      } else if (!isFilled
          && !isBlank(next)
          && next.getClass().isArray()
          && Array.getLength(next) <= MAX_ELEMENT_LENGTH
          && classes.contains(";" + ANY_ARRAY + ";")) {
        // Several tasks' copies come together as their values.
        List<?> asMade = elementsOf(next);
        remade.add(
            new Remade(
                next,
                field,
                place,
                all ->
                    (classes.contains(";" + ANY_ARRAY_IN_TWO + ";")
                            || all.stream().anyMatch(Form.Done.class::isInstance))
                        && areSame(asMade, elementsOf(next))));
      }
      if (next instanceof JobInstance made) {
        int _ = IdentityHashes.lastingCodeOf(made);
        PerTaskState.current().own.add(made);
      }
      partsOf(next).limit(MAX_SEARCHED - found.size()).forEach(found::add);
    }
  }

  private static List<?> elementsOf(Object array) {
    return IntStream.range(0, Array.getLength(array)).mapToObj(i -> Array.get(array, i)).toList();
  }

  private static boolean areSame(List<?> these, List<?> those) {
    return IntStream.range(0, these.size())
        .allMatch(i -> Identity.same(these.get(i), those.get(i)));
  }

  private static boolean isBlank(@Nullable Object object) {
    if (object == null || !object.getClass().isArray()) {
      return object == null;
    }
    Class<?> element = object.getClass().getComponentType();
    return element.isArray()
        ? Arrays.stream((Object[]) object)
            .allMatch(row -> row == null || (row.getClass() == element && isBlank(row)))
        : Objects.deepEquals(Array.newInstance(element, Array.getLength(object)), object);
  }

  private static boolean hasOneIdentity(Object object) {
    return Identity.isPlainValue(object)
        || object instanceof Enum
        || object instanceof Identity.Single
        || Frozen.holds(object);
  }

  static Stream<?> partsOf(Object object) {
    return switch (object) {
      case Object[] elements -> Arrays.stream(elements);
      case JobRecord record -> Arrays.stream(record.quarry$fields());
      case JobInstance own -> JobFields.fieldValues(own).stream();
      case Collection<?> elements when Counts.of(elements) > 0 -> elements.stream();
      case Map<?, ?> map when Counts.of(map) > 0 ->
          Stream.concat(map.keySet().stream(), map.values().stream());
      default -> Stream.empty();
    };
  }

  /** Stops the task if any is among the objects that it hands on, a set that goes by identity. */
  public static void requireNoneIn(Supplier<Set<Object>> leaving) {
    PerTaskState state = Meter.current().perTask;
    if (state == null || state.remade.isEmpty()) {
      return;
    }
    Set<Object> objects = leaving.get();
    for (Remade remade : state.remade) {
      if (objects.contains(remade.object) && remade.isAConstant.test(objects)) {
        throw Guards.forbidden(
            remade.place
                + " makes an object for the @PerTask field "
                + remade.field
                + ", and the job compares it by identity. It cannot travel, since the next task makes"
                + " its own: "
                + ADVICE);
      }
    }
  }
}
