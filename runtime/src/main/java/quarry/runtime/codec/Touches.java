package quarry.runtime.codec;

import java.lang.invoke.MethodHandle;
import java.util.AbstractList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.Handover;
import quarry.runtime.sandbox.JdkFields;
import quarry.runtime.sandbox.JdkViews;
import quarry.runtime.sandbox.JobObject;

/** Tells whether a run has written to an array or collection, even if it has put all back. */
final class Touches {
  private static final int WRITTEN = Integer.MIN_VALUE;

  private static final Map<Class<?>, MethodHandle> CHANGE_COUNTS =
      Stream.of(AbstractList.class, HashMap.class, TreeMap.class)
          .collect(Collectors.toMap(type -> type, type -> JdkFields.getter(type, "modCount")));

  /** For the bottom of each object that is watched, its first count of changes. */
  private final IdentityHashMap<Object, Integer> counts = new IdentityHashMap<>();

  /** Those that were written to. An entry does not say which map it is part of. */
  private final Set<Object> entries = Collections.newSetFromMap(new IdentityHashMap<>(0));

  private final Handover handover;

  /** The static and remembered objects that were written to, if they count. */
  private @Nullable Set<Object> lasting;

  Touches(Handover handover) {
    this.handover = handover;
    handover.watchWrites(this::writing);
  }

  void watch(Object object) {
    Object bottom = Views.bottom(object);
    counts.putIfAbsent(bottom, changesOf(bottom));
    handover.watchArraysOf(bottom);
  }

  void includeLasting() {
    lasting = Collections.newSetFromMap(new IdentityHashMap<>(0));
  }

  /** In no fixed order. */
  Set<Object> lasting() {
    Set<Object> written = Objects.requireNonNull(lasting);
    if (!entries.isEmpty()) {
      Twins.staticAndRemembered(handover)
          .filter(it ->
              !(it instanceof JobObject)
                  && handover.outlastsTheTask(it)
                  && hasWrittenEntry(Views.bottom(it)))
          .forEach(written::add);
    }
    return written;
  }

  private boolean hasWrittenEntry(Object bottom) {
    return !entries.isEmpty()
        && bottom instanceof Map<?, ?> map
        && map.entrySet().stream().anyMatch(entries::contains);
  }

  boolean include(Object object) {
    Object bottom = Views.bottom(object);
    return counts.containsKey(bottom)
        && (!Objects.equals(counts.get(bottom), changesOf(bottom)) || hasWrittenEntry(bottom));
  }

  private void writing(Object target) {
    Object bottom = Views.bottom(target);
    counts.replace(bottom, WRITTEN);
    if (lasting != null && handover.outlastsTheTask(bottom)) {
      lasting.add(bottom);
    }
    if (Views.isLiveEntry(target)) {
      entries.add(target);
    }
  }

  /** How often elements were added or removed, where the JDK counts that. */
  private static int changesOf(Object bottom) {
    Object counter = Objects.requireNonNullElse(JdkViews.inside(bottom), bottom);
    return CHANGE_COUNTS.entrySet().stream()
        .filter(it -> it.getKey().isInstance(counter))
        .mapToInt(it -> (int) JdkFields.read(it.getValue(), counter))
        .sum();
  }
}
