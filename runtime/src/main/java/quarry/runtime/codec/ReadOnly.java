package quarry.runtime.codec;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.api.Witnessed;
import quarry.runtime.sandbox.JobRecord;

/** Finds all that could change in a search's problem, which many calls share. */
public final class ReadOnly {
  private ReadOnly() {}

  /** The arrays in a decoded value. Throws {@link TaskFailure} if anything else can change. */
  public static List<Object> arraysOf(Object problem) {
    List<Object> arrays = new ArrayList<>();
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    ArrayDeque<Object> open = new ArrayDeque<>(List.of(problem));
    while (!open.isEmpty()) {
      Object object = open.pop();
      if (object.getClass().isArray()) {
        arrays.add(object);
      }
      for (Object part : partsOf(object, problem)) {
        if (part != null && !Constants.isPlain(part) && seen.add(part)) {
          open.push(part);
        }
      }
    }
    return arrays;
  }

  private static List<? extends @Nullable Object> partsOf(Object object, Object problem) {
    Kind kind = Kind.of(object);
    return switch (object) {
      case JobRecord record -> Arrays.asList(record.quarry$fields());
      case Object[] array -> Arrays.asList(array);
      case Optional<?> optional -> optional.stream().toList();
      case Witnessed<?, ?> pair -> Arrays.asList(pair.value(), pair.witness());
      default -> {
        if (kind != null && kind.canChange()) {
          throw TaskFailure.mistake(
              Names.of(problem)
                  + " holds a "
                  + kind.arrivesAs.getSimpleName()
                  + " that can change, but a search's problem is read-only: use an array,"
                  + " List.copyOf, Set.copyOf or Map.copyOf");
        }
        yield kind == null ? List.of() : kind.parts(object);
      }
    };
  }
}
