package quarry.runtime.codec;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.api.Form;
import quarry.api.Slot;
import quarry.api.Witnessed;
import quarry.runtime.sandbox.JobRecord;

/** Finds what code can reach through the objects that it has. */
final class Reading {
  private Reading() {}

  /**
   * What a continuation or a maker captures and cannot read. A lambda often captures the whole task
   * that made it, for the sake of one component.
   */
  static Set<Object> hiddenFrom(Object continuation, Codec codec) {
    if (!(continuation instanceof JobRecord code)) {
      return Set.of();
    }
    Map<Integer, Set<String>> partly = codec.typeOf(code).footprint.capturesRead();
    return partly.isEmpty() ? Set.of() : hiddenAmong(code.quarry$fields(), partly, codec);
  }

  /** The same for captures, of some of which only those components are read. */
  static Set<Object> hiddenAmong(
      @Nullable Object[] captures, Map<Integer, Set<String>> partly, Codec codec) {
    List<@Nullable Object> read = new ArrayList<>();
    List<@Nullable Object> skipped = new ArrayList<>();
    for (int i = 0; i < captures.length; i++) {
      Set<String> components = partly.get(i);
      if (components != null && captures[i] instanceof JobRecord record) {
        read.addAll(components(record, components, codec));
        skipped.add(record);
      } else {
        read.add(captures[i]);
      }
    }
    if (skipped.isEmpty()) {
      return Set.of();
    }
    Set<Object> hidden = allIn(skipped);
    new Originals(codec.handover).reachedFrom(read, captures).forEach(hidden::remove);
    return hidden;
  }

  /** The values of those components. */
  static List<@Nullable Object> components(JobRecord record, Set<String> names, Codec codec) {
    JobType type = codec.typeOf(record);
    @Nullable Object[] fields = record.quarry$fields();
    List<@Nullable Object> values = new ArrayList<>();
    for (int component : type.varying(Style.TASK)) {
      if (names.contains(type.fieldId(component))) {
        values.add(fields[component]);
      }
    }
    return values;
  }

  /** Those objects or steps and all that they hold, by identity. The set has no fixed order. */
  static Set<Object> allIn(List<@Nullable Object> roots) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    List<@Nullable Object> open = new ArrayList<>(roots);
    while (!open.isEmpty()) {
      Object next = open.removeLast();
      if (next != null && !Constants.isPlain(next) && seen.add(next)) {
        addParts(next, open);
      }
    }
    return seen;
  }

  /** A view leads to all of what it shows. */
  static void addParts(Object object, List<@Nullable Object> open) {
    switch (object) {
      case JobRecord record -> Collections.addAll(open, record.quarry$fields());
      case Object[] elements -> Collections.addAll(open, elements);
      case Optional<?> optional -> open.add(optional.orElse(null));
      case Witnessed<?, ?> pair -> Collections.addAll(open, pair.value(), pair.witness());
      case Form.Done<?> done -> open.add(done.value);
      case Form.Spawn<?> spawn -> open.add(spawn.task);
      case Form.Fork<?> fork -> open.add(fork.tasks);
      case Form.Indexed<?> indexed -> open.add(indexed.maker);
      case Form.Formula<?> formula -> open.add(formula.steps);
      case Form.Then<?> then -> Collections.addAll(open, then.input, then.continuation);
      case Form.Search<?> search -> Collections.addAll(open, search.problem, search.start);
      case Slot<?> slot -> open.add(Form.source(slot));
      default -> {
        Object shown = Views.shownBy(object);
        Kind kind = shown == null ? Kind.of(object) : null;
        open.addAll(kind == null ? Collections.singleton(shown) : kind.parts(object));
      }
    }
  }
}
