package quarry.runtime.codec;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.HashTables;

/** Finds all that could change in a search's problem, which many calls share. */
final class ProblemCheck {
  private ProblemCheck() {}

  /** All in a decoded value. Throws {@link TaskFailure} if anything but an array can change. */
  static Set<Object> objectsOf(Object problem, Schema schema) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    ArrayDeque<Object> open = new ArrayDeque<>(List.of(problem));
    seen.add(problem);
    while (!open.isEmpty()) {
      Object object = open.pop();
      if (!object.getClass().isArray() && Traits.isWritable(object)) {
        mustBeFixed(object, problem, schema);
      }
      for (Object part : partsOf(object)) {
        if (part != null
            && !Traits.isScalar(part)
            && !schema.constants.contains(part)
            && seen.add(part)) {
          open.push(part);
        }
      }
    }
    return seen;
  }

  /** One of the JDK's collections cannot be changed through a wrapper. A job's own may do that. */
  private static List<@Nullable Object> partsOf(Object object) {
    Object shown = Kinds.of(object) == Kind.WRAPPER ? Views.bottom(object) : object;
    Kind kind = Kinds.of(shown);
    List<@Nullable Object> parts = new ArrayList<>();
    if (Kinds.of(object) == Kind.WRAPPER && kind != null && kind.isOwn()) {
      parts.add(shown);
    } else {
      Reachable.addParts(shown, parts);
    }
    return parts;
  }

  private static void mustBeFixed(Object object, Object problem, Schema schema) {
    Kind kind = Kinds.of(object);
    if (kind == Kind.VIEW) {
      // What it shows is looked at next.
      return;
    }
    boolean isOwn = kind != null && kind.isOwn();
    if (isOwn && !schema.handover.changesFieldsOf(object.getClass())) {
      return;
    }
    Class<?> type = kind == Kind.ARRAY_VIEW ? List.class : HashTables.getClass(object);
    throw TaskFailure.mistake(
        Names.of(problem)
            + " holds a "
            + (isOwn ? type.getName() : type.getSimpleName())
            + " that can change"
            + Names.ofPlace(schema.holderOf(problem.getClass()))
            + ", but a search's problem is read-only: "
            + (isOwn
                ? "write to its fields only in its constructor"
                : "use an array, List.copyOf, Set.copyOf or Map.copyOf"));
  }
}
