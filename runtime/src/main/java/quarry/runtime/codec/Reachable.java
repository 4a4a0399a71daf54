package quarry.runtime.codec;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.api.Attempt;
import quarry.api.Form;
import quarry.api.Slot;
import quarry.api.Witnessed;
import quarry.runtime.sandbox.support.JobFields;
import quarry.runtime.sandbox.support.JobRecord;

/** Finds what code can reach through the objects that it has. */
final class Reachable {
  private Reachable() {}

  /** The object or step and all that it holds, but for constants. The set has no fixed order. */
  static Set<Object> from(@Nullable Object root, Constants constants) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    List<@Nullable Object> open = new ArrayList<>(Collections.singleton(root));
    while (!open.isEmpty()) {
      Object next = open.removeLast();
      if (next != null && !Traits.isScalar(next) && !constants.contains(next) && seen.add(next)) {
        addParts(next, open);
      }
    }
    return seen;
  }

  static Stream<?> partsOf(Object object) {
    List<@Nullable Object> parts = new ArrayList<>();
    addParts(object, parts);
    return parts.stream();
  }

  /** A view leads to all of what it shows. */
  static void addParts(Object object, List<@Nullable Object> open) {
    switch (object) {
      case JobRecord record -> Collections.addAll(open, record.quarry$fields());
      case Object[] elements -> Collections.addAll(open, elements);
      case Optional<?> optional -> open.add(optional.orElse(null));
      case Witnessed<?, ?> pair -> Collections.addAll(open, pair.value(), pair.witness());
      case Attempt<?> attempt -> Collections.addAll(open, attempt.value(), attempt.error());
      case Form.Done<?> done -> open.add(done.value);
      case Form.Spawn<?> spawn -> open.add(spawn.task);
      case Form.Fork<?> fork -> open.add(fork.tasks);
      case Form.Indexed<?> indexed -> open.add(indexed.maker);
      case Form.Formula<?> formula -> open.add(formula.steps);
      case Form.Then<?> then -> Collections.addAll(open, then.input, then.continuation);
      case Form.Search<?> search -> Collections.addAll(open, search.problem, search.start);
      case Slot<?> slot -> open.add(Form.source(slot));
      default -> {
        Kind kind = Kinds.of(object);
        if (kind != null && kind != Kind.VIEW) {
          open.addAll(Parts.of(kind, object));
        } else {
          // A join's function that stays where it is may hold what cannot travel.
          open.add(Views.shownBy(object));
          open.addAll(JobFields.fieldValues(object));
        }
      }
    }
  }
}
