package quarry.runtime.codec;

import java.lang.invoke.MethodHandle;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.Costs;
import quarry.runtime.sandbox.support.HashTables;
import quarry.runtime.sandbox.support.JdkFields;
import quarry.runtime.sandbox.support.JobRecord;

/**
 * A hash table is filled anew where it arrives. That gives the table that left only if each key
 * hashes as it did when it was added, and if hashing changes nothing.
 */
final class ChangedKeys {
  private static final int MAX_DEPTH = 4;
  private static final int MAX_WATCHED_BYTES = 64;
  private static final int MAX_OPENED = 8;
  private static final MethodHandle HASH =
      JdkFields.getter(new HashMap<>(Map.of(0, 0)).entrySet().iterator().next().getClass(), "hash");

  private ChangedKeys() {}

  /** Why the table cannot travel, or null. Runs the job's code. */
  static @Nullable String faultOf(Object table, Schema schema) {
    List<Map.Entry<?, ?>> doubtful = new ArrayList<>();
    for (Map.Entry<?, ?> entry : HashTables.mapOf(table).entrySet()) {
      if (!keepsItsHash(entry.getKey())) {
        doubtful.add(entry);
      }
    }
    if (doubtful.isEmpty()) {
      return null;
    }
    Watch watch = new Watch(schema.comparesObjects);
    doubtful.forEach(entry -> watchCounters(entry.getKey(), watch));
    try {
      if (!doubtful.stream().allMatch(ChangedKeys::hashesAsBefore)) {
        return Hints.KEY_HAS_CHANGED;
      }
    } catch (Throwable e) {
      if (!Blame.isTheJobs(e)) {
        throw e;
      }
      return Hints.KEYS_THROW;
    }
    return watch.firstChanged().isPresent() ? Hints.HASHING_WRITES : null;
  }

  /**
   * Only the key and the small parts near it, since each key of a graph may lead to all the rest.
   */
  private static void watchCounters(Object key, Watch watch) {
    List<Object> near = new ArrayList<>(List.of(key));
    for (int i = 0; i < Math.min(near.size(), MAX_OPENED); i++) {
      Reachable.partsOf(near.get(i))
          .limit(i == 0 ? Long.MAX_VALUE : MAX_OPENED)
          .filter(part ->
              part != null && !Traits.isScalar(part) && Costs.bytes(part) <= MAX_WATCHED_BYTES)
          .forEach(near::add);
    }
    near.forEach(part -> watch.add(part, null, null, 0));
  }

  private static boolean hashesAsBefore(Map.Entry<?, ?> node) {
    int hash = node.getKey().hashCode();
    return (hash ^ (hash >>> 16)) == (int) JdkFields.read(HASH, node);
  }

  private static boolean keepsItsHash(@Nullable Object key) {
    return key == null
        || isFixed(key)
        || key.getClass().isArray()
        || (Kinds.of(key) == Kind.OWN_OBJECT
            && !PlainObjects.layoutOf(key.getClass()).hasOwnHashCode());
  }

  /** Whether it is plain to see that nothing in the key can change. */
  static boolean isFixed(@Nullable Object key) {
    return isFixed(key, MAX_DEPTH);
  }

  private static boolean isFixed(@Nullable Object key, int depth) {
    if (key == null
        || Traits.isScalar(key)
        || key instanceof String
        || key.getClass() == BigInteger.class) {
      return true;
    }
    List<?> parts =
        key instanceof JobRecord record
            ? Arrays.asList(record.quarry$fields())
            : key instanceof List<?> list && isReadOnly(Kinds.of(list)) ? list : null;
    return depth > 0 && parts != null && parts.stream().allMatch(it -> isFixed(it, depth - 1));
  }

  private static boolean isReadOnly(@Nullable Kind list) {
    return list == Kind.NULL_FREE_LIST || list == Kind.READ_ONLY_LIST;
  }
}
