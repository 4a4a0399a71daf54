package quarry.runtime.sandbox.support;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects that a {@code PerTask} initialiser has made, and that the job knows by identity, as
 * in {@code node == LEAF}. The next task makes its own, so none may leave its task.
 */
public final class RemadeConstants {
  private static final int MAX_SEARCHED = 10_000;

  /** {@code place} is that of the initialiser. */
  record Remade(Object object, String field, String place) {}

  private RemadeConstants() {}

  /**
   * For rewritten code: the initialiser has left this value in a field.
   *
   * @param classes the names of the compared classes, each between two semicolons
   */
  public static void note(
      @Nullable Object value, boolean isCompared, String classes, String field, String place) {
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
      if ((i == 0 && isCompared) || classes.contains(";" + next.getClass().getName() + ";")) {
        PerTaskState.current().remade.add(new Remade(next, field, place));
      }
      if (!classes.isEmpty()) {
        partsOf(next).limit(MAX_SEARCHED - found.size()).forEach(found::add);
      }
    }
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
      if (objects.contains(remade.object)) {
        throw Guards.forbidden(
            remade.place
                + " makes an object for the @PerTask field "
                + remade.field
                + ", and the job compares it by identity. It cannot travel, since the next task makes"
                + " its own: mark only the fields that change, and keep constants in unmarked ones,"
                + " or hand on a copy");
      }
    }
  }
}
