package quarry.runtime.sandbox.support;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects that one task's {@code PerTask} initialisers have left in their fields. None may
 * leave the task: the next makes its own, and could tell the two apart where plain Java has one.
 */
public final class PerTaskObjects {
  private static final int OBJECT_FUEL = 100;

  private static final List<Object> ONE_IN_THE_JDK =
      List.of(
          List.of(),
          Optional.empty(),
          Collections.emptyList(),
          Collections.emptySet(),
          Collections.emptyMap(),
          Comparator.naturalOrder(),
          Comparator.reverseOrder());

  /**
   * A marked field.
   *
   * @param place that of its initialiser
   * @param mayRepeat its generators may give each task the same numbers
   */
  record Origin(String field, String place, boolean mayRepeat) {}

  private final IdentityHashMap<Object, Origin> origins = new IdentityHashMap<>(0);
  private final List<Object> inOrder = new ArrayList<>();

  PerTaskObjects() {}

  /** For rewritten code: the initialiser has left this value in a field. */
  public static void note(@Nullable Object value, String field, String place, boolean mayRepeat) {
    if (!Initialisers.areRunning()) {
      PerTaskState.current().made.addAll(value, new Origin(field, place, mayRepeat));
    }
  }

  /** For rewritten code: a {@code ThreadLocal} has made its first value, as an initialiser does. */
  public static void noteInitial(Object threadLocal, @Nullable Object value) {
    PerTaskObjects made = PerTaskState.current().made;
    Origin origin = made.origins.get(threadLocal);
    if (origin != null) {
      made.addAll(value, origin);
    }
  }

  private void addAll(@Nullable Object value, Origin origin) {
    int first = inOrder.size();
    add(value, origin);
    for (int i = first; i < inOrder.size(); i++) {
      partsOf(inOrder.get(i)).forEach(part -> add(part, origin));
    }
  }

  private void add(@Nullable Object object, Origin origin) {
    if (object == null || isTheSameInEachTask(object) || origins.containsKey(object)) {
      return;
    }
    Meter.current().charge(OBJECT_FUEL);
    origins.put(object, origin);
    inOrder.add(object);
    if (object instanceof JobInstance) {
      int _ = IdentityHashes.lastingCodeOf(object);
    }
    if (!origin.mayRepeat) {
      PerTaskState.current().generators.note(object, origin);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isTheSameInEachTask(Object object) {
    return Identity.isBox(object)
        || object instanceof Enum
        || object instanceof Identity.Single
        || Identity.isTime(object)
        || ONE_IN_THE_JDK.stream().anyMatch(it -> it == object)
        || Frozen.holds(object);
  }

  static Stream<?> partsOf(Object object) {
    return switch (object) {
      case Object[] elements -> Arrays.stream(elements);
      case JobRecord record -> Arrays.stream(record.quarry$fields());
      case JobInstance own ->
          Stream.concat(
              JobFields.fieldValues(own).stream(),
              FrozenCollections.jdkPartOf(own).stream().flatMap(PerTaskObjects::partsOf));
      case Optional<?> optional -> optional.stream();
      case AtomicReference<?> reference -> Stream.of((Object) reference.get());
      case Map.Entry<?, ?> entry -> Stream.of(entry.getKey(), entry.getValue());
      case Collection<?> elements when Counts.of(elements) > 0 -> elements.stream();
      case Map<?, ?> map when Counts.of(map) > 0 ->
          Stream.concat(map.keySet().stream(), map.values().stream());
      // It is empty, or shows a collection of the job's own.
      case Collection<?> _, Map<?, ?> _ ->
          Stream.ofNullable(JdkViews.inside(GuardedViews.unwrap(object)));
      default -> Stream.ofNullable(Freezer.partsOfImmutable(object)).flatMap(Arrays::stream);
    };
  }

  /**
   * Stops the task if any is among the objects that it hands on, a set that goes by identity. Only
   * a job that compares objects can tell two equal strings or big numbers apart.
   */
  public static void requireNoneIn(Supplier<Set<Object>> leaving, boolean comparesObjects) {
    PerTaskState state = Meter.current().perTask;
    if (state == null || state.made.inOrder.isEmpty()) {
      return;
    }
    Set<Object> objects = leaving.get();
    for (Object object : state.made.inOrder) {
      Origin origin = objects.contains(object) ? state.made.origins.get(object) : null;
      if (origin != null && (comparesObjects || !Identity.isPlainValue(object))) {
        throw Guards.forbidden(
            ("%s makes an object for the @PerTask field %s, and a task hands it on. It cannot"
                    + " travel, since the next task makes its own: hand on a copy, and keep"
                    + " constants in unmarked fields")
                .formatted(origin.place, origin.field));
      }
    }
  }
}
