package quarry.runtime.sandbox;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells whether a task has changed its copy of what a static field holds. */
final class StaticChanges {
  private static final int VISIT_FUEL = 50;

  private final Set<Field> memos;
  private final Map<Object, Object[]> composedParts;

  /** Changes to the {@code memos} do not count. */
  StaticChanges(Set<Field> memos, Map<Object, Object[]> composedParts) {
    this.memos = memos;
    this.composedParts = composedParts;
  }

  /**
   * @param copies the task's, by their originals
   * @param mapsCount false if the maps are known to be caches
   */
  @SuppressWarnings("ReferenceEquality")
  boolean differ(
      @Nullable Object original,
      @Nullable Object now,
      IdentityHashMap<Object, Object> copies,
      boolean mapsCount) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    List<@Nullable Object> olds = new ArrayList<>(Collections.singletonList(original));
    List<@Nullable Object> news = new ArrayList<>(Collections.singletonList(now));
    while (!olds.isEmpty()) {
      Object old = olds.removeLast();
      Object copy = news.removeLast();
      Meter.current().tick(VISIT_FUEL);
      if (old == copy || (old != null && Identity.isPlainValue(old) && old.equals(copy))) {
        continue;
      } else if (old == null || copy == null || copies.get(old) != copy) {
        return true;
      } else if (!seen.add(old) || (!mapsCount && old instanceof Map)) {
        continue;
      }
      Object[] viewed = composedParts.get(old);
      if (viewed != null) {
        olds.add(viewed[0]);
        news.add(copies.getOrDefault(viewed[0], viewed[0]));
      } else {
        olds.addAll(partsOf(old));
        news.addAll(partsOf(copy));
        if (olds.size() != news.size() || !Objects.deepEquals(stateOf(old), stateOf(copy))) {
          return true;
        }
      }
    }
    return false;
  }

  private Collection<? extends @Nullable Object> partsOf(Object object) {
    if (JobClassLoader.defined(object.getClass())) {
      return JobFields.instanceFields(object).stream()
          .filter(field -> !memos.contains(field))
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
