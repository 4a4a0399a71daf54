package quarry.runtime.codec;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.sandbox.support.PerTaskState;

/**
 * Fills a hash table that has arrived, and whose keys are hashed by the job's code. That is the
 * only code of the job's that decoding runs, and it must give the table that left.
 *
 * @param table an empty set or map
 * @param parts its elements, or its keys and values in turn
 * @param refusal makes the failure from a hint
 */
record Rehashing(
    Object table, List<@Nullable Object> parts, Function<String, RuntimeException> refusal) {
  /** Each round settles at least one more level of keys that hash tables of their own. */
  private static final int MAX_ROUNDS = 32;

  /** Fills tables whose keys may hash each other's contents, so that no order is known to work. */
  static void fillAll(List<Rehashing> tables) {
    List<Rehashing> unsettled = tables;
    for (int round = 1; round < MAX_ROUNDS && tables.size() > 1 && !unsettled.isEmpty(); round++) {
      unsettled.forEach(it -> it.survives(it::put));
      unsettled = tables.stream().filter(it -> !it.survives(it::findsAll)).toList();
    }
    unsettled.forEach(Rehashing::fill);
    if (tables.size() > 1 && !unsettled.isEmpty()) {
      throw unsettled.getFirst().refusal.apply(Hints.KEYS_HASH_THEIR_TABLE);
    }
  }

  void fill() {
    if (!survives(this::put)) {
      throw refusal.apply(Hints.KEYS_THROW);
    } else if (!hasItsSize()) {
      throw refusal.apply(Hints.KEYS_HAVE_MERGED);
    }
  }

  /** False if the job's code throws. */
  private boolean survives(BooleanSupplier hashing) {
    Meter.current().forgetPerTask();
    boolean result = false;
    try {
      result = hashing.getAsBoolean();
    } catch (Throwable e) {
      if (!Blame.isTheJobs(e)) {
        throw e;
      }
    }
    if (PerTaskState.isUsed()) {
      throw refusal.apply(Hints.KEYS_USE_PER_TASK);
    }
    return result;
  }

  @SuppressWarnings("unchecked")
  private boolean put() {
    keys().clear();
    if (table instanceof Set) {
      ((Set<@Nullable Object>) table).addAll(parts);
    }
    for (int i = 0; table instanceof Map && i < parts.size(); i += 2) {
      ((Map<@Nullable Object, @Nullable Object>) table).put(parts.get(i), parts.get(i + 1));
    }
    return true;
  }

  private boolean findsAll() {
    boolean finds = hasItsSize();
    for (int i = 0; finds && i < parts.size(); i += partsPerKey()) {
      finds = keys().contains(parts.get(i));
    }
    return finds;
  }

  private boolean hasItsSize() {
    return keys().size() * partsPerKey() == parts.size();
  }

  private int partsPerKey() {
    return table instanceof Map ? 2 : 1;
  }

  private Set<?> keys() {
    return table instanceof Map<?, ?> map ? map.keySet() : (Set<?>) table;
  }
}
