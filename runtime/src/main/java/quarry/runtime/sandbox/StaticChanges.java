package quarry.runtime.sandbox;

import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells whether a task has changed its copy of what a static field holds. */
@SuppressWarnings("ReferenceEquality")
final class StaticChanges {
  private static final int VISIT_FUEL = 50;

  /** Whether a table or a queue has the elements of its original in another order. */
  boolean hasMoved;

  private final Statics.Survey survey;
  private final IdentityHashMap<Object, Object> copies;
  private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());

  /** What has yet to be compared: originals, and what stands in their places. */
  private final List<@Nullable Object> olds = new ArrayList<>();

  private final List<@Nullable Object> news = new ArrayList<>();

  /**
   * For one comparison.
   *
   * @param copies the task's, by their originals
   */
  StaticChanges(Statics.Survey survey, IdentityHashMap<Object, Object> copies) {
    this.survey = survey;
    this.copies = copies;
  }

  boolean differ(@Nullable Object original, @Nullable Object now) {
    olds.add(original);
    news.add(now);
    while (!olds.isEmpty()) {
      Object old = olds.removeLast();
      Object copy = news.removeLast();
      Meter.current().tick(VISIT_FUEL);
      if (!ObjectState.isSame(old, copy) && (old == null || copy == null || !takeIn(old, copy))) {
        return true;
      }
    }
    return false;
  }

  /** The originals that were compared with their copies, in no fixed order. */
  Stream<Object> compared() {
    return seen.stream().filter(old -> !survey.overwritten().contains(old));
  }

  /** False if the two differ, whatever their parts do. */
  private boolean takeIn(Object old, Object copy) {
    if (copies.get(old) != copy && !standsFor(old, copy)) {
      return false;
    } else if (copies.get(old) == copy && !seen.add(old)) {
      return true;
    }
    Object[] viewed = survey.composedParts().get(old);
    if (viewed != null) {
      addWithCopy(viewed[0]);
      return true;
    } else if (survey.overwritten().contains(old)) {
      partsOf(old, old).stream().filter(copies::containsKey).forEach(this::addWithCopy);
      return !(old instanceof ByteBuffer buffer) || buffer.order() == ((ByteBuffer) copy).order();
    }
    for (Field field : JobFields.instanceFields(old)) {
      if (mayChange(field, old) && !field.getType().isPrimitive()) {
        addWithCopy(JobFields.read(field, old));
      }
    }
    olds.addAll(partsOf(old, old));
    news.addAll(hasNoOrder(old) ? partsInOrderOf(old, copy) : partsOf(copy, old));
    return olds.size() == news.size() && Objects.deepEquals(stateOf(old), stateOf(copy));
  }

  /** A record that is put back may be an equal one, if no code can tell. */
  private boolean standsFor(Object old, Object copy) {
    return old instanceof JobRecord
        && old.getClass() == copy.getClass()
        && !Shape.isLambda(old.getClass())
        && !survey.comparands().mayCompare(old.getClass());
  }

  private void addWithCopy(@Nullable Object old) {
    olds.add(old);
    news.add(copies.getOrDefault(old, old));
  }

  /** Java does not say in what order these keep their elements. */
  private static boolean hasNoOrder(Object object) {
    return object.getClass() == HashTables.OfKeys.class
        || object.getClass() == HashTables.OfElements.class
        || object.getClass() == PriorityQueue.class;
  }

  /** The parts of the copy, each in the place where the original has an equal one. */
  private List<@Nullable Object> partsInOrderOf(Object old, Object copy) {
    List<@Nullable Object> parts = StaticCopier.contents(copy);
    List<@Nullable Object> wanted = StaticCopier.contents(old);
    wanted.replaceAll(part -> copies.getOrDefault(part, part));
    if (wanted.size() != parts.size()
        || new ObjectState(wanted, null).matches(new ObjectState(parts, null))) {
      return parts;
    }
    // The comparator comes first, and a map's values follow all of its keys.
    int size = old instanceof Map<?, ?> map ? map.size() : ((Collection<?>) old).size();
    Map<@Nullable Object, Deque<Integer>> places = new HashMap<>();
    for (int i = 1; i <= size; i++) {
      Meter.current().tick(VISIT_FUEL);
      places.computeIfAbsent(parts.get(i), _ -> new ArrayDeque<>()).add(i);
    }
    List<@Nullable Object> ordered = new ArrayList<>(parts);
    for (int i = 1; i <= size; i++) {
      Integer place = places.getOrDefault(wanted.get(i), new ArrayDeque<>()).poll();
      if (place == null) {
        return parts;
      }
      hasMoved |= place != i;
      for (int offset = 0; i + offset < parts.size(); offset += size) {
        ordered.set(i + offset, parts.get(place + offset));
      }
    }
    return ordered;
  }

  private boolean mayChange(Field field, Object original) {
    return survey.memoFields().containsKey(field)
        || survey.scratchFields().getOrDefault(original, List.of()).contains(field);
  }

  private Collection<? extends @Nullable Object> partsOf(Object object, Object original) {
    if (JobClassLoader.defined(object.getClass())) {
      return JobFields.instanceFields(object).stream()
          .filter(field -> !mayChange(field, original))
          .map(field -> JobFields.read(field, object))
          .toList();
    }
    return switch (object) {
      case Object[] elements -> Arrays.asList(elements);
      case Optional<?> optional -> optional.stream().toList();
      default -> StaticCopier.contents(object);
    };
  }

  /** What it holds besides references, in a form that {@code deepEquals} compares. */
  private static @Nullable Object stateOf(Object object) {
    if (JobClassLoader.defined(object.getClass()) || object instanceof Object[]) {
      return null;
    }
    return object.getClass().isArray() ? object : StaticCopier.stateOf(object);
  }
}
