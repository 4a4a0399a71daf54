package quarry.sim.scenarios;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import quarry.core.Peer;
import quarry.core.cache.Lru;
import quarry.core.kernel.Env;

/** Counts all of core's objects that peers hold, and the entries of their collections. */
final class Census {
  private final Map<String, Integer> counts = new TreeMap<>();
  private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Deque<Object> unvisited = new ArrayDeque<>();

  private Census() {}

  /**
   * By class, or by class and field. A cache of fixed size is not counted, but what its entries
   * hold is.
   */
  static Map<String, Integer> of(List<Peer> peers) throws IllegalAccessException {
    Census census = new Census();
    census.unvisited.addAll(peers);
    while (!census.unvisited.isEmpty()) {
      census.visit(census.unvisited.pop());
    }
    return census.counts;
  }

  private void visit(Object holder) throws IllegalAccessException {
    for (Class<?> type = holder.getClass(); isCore(type); type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
          field.setAccessible(true);
          add(name(type) + "." + field.getName(), field.get(holder));
        }
      }
    }
  }

  private void add(String field, Object value) {
    if (value == null || value instanceof Env || !seen.add(value)) {
      return;
    }
    switch (value) {
      case Lru<?, ?> cache -> cache.values().forEach(entry -> add(field, entry));
      case Map<?, ?> map -> addEntries(field, map.values());
      case Collection<?> collection -> addEntries(field, collection);
      case Object[] array -> Arrays.stream(array).forEach(entry -> add(field, entry));
      default -> {
        if (isCore(value.getClass())) {
          counts.merge(name(value.getClass()), 1, Integer::sum);
          unvisited.push(value);
        }
      }
    }
  }

  private void addEntries(String field, Collection<?> entries) {
    for (Object entry : entries) {
      counts.merge(field, 1, Integer::sum);
      add(field, entry);
    }
  }

  private static String name(Class<?> type) {
    return type.getName().replace("quarry.core.", "").replaceAll("/0x.*", "");
  }

  private static boolean isCore(Class<?> type) {
    return type.getName().startsWith("quarry.core.");
  }
}
