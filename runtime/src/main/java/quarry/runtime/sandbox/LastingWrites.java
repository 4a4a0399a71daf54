package quarry.runtime.sandbox;

import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Counts one task's writes to the static and remembered objects that its misses rely on, by
 * whatever way it has got hold of them. Until the count rises they need not be compared again.
 */
final class LastingWrites {
  long count;

  private final Meter meter;
  private final Misses misses;
  private final Runnable beforeWrite;
  private final Set<Object> copies = Collections.newSetFromMap(new IdentityHashMap<>(0));

  /** Of all that is watched. Most objects are then spared their first identity hash. */
  private final Set<Class<?>> classes = new HashSet<>();

  private long lengthBits;
  private boolean hasTables;
  private boolean isWanted;
  private boolean isOn;

  /** The last object that turned out not to be watched. */
  private @Nullable Object other;

  /** {@code beforeWrite} runs before each write that counts. */
  LastingWrites(Meter meter, Misses misses, Runnable beforeWrite) {
    this.beforeWrite = beforeWrite;
    this.meter = meter;
    this.misses = misses;
  }

  /** A miss relies on them from now on. */
  void begin() {
    isWanted = true;
    update();
  }

  void addCopy(Object copy) {
    if (!(copy instanceof Record) && copies.add(copy)) {
      addRemembered(copy);
    }
  }

  void addRemembered(Object object) {
    other = null;
    classes.add(object.getClass());
    hasTables |= object instanceof Set || object instanceof Map;
    lengthBits |= Meter.lengthBitOf(object);
    update();
  }

  private void update() {
    if (isWanted && !classes.isEmpty()) {
      if (!isOn) {
        isOn = true;
        meter.watchWrites(this::writing);
      }
      meter.watchLengths(lengthBits);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void writing(Object target) {
    if (target == other) {
      return;
    }
    Object bottom = target;
    for (Object shown = target; shown != null; shown = JdkViews.inside(shown)) {
      bottom = shown;
      if (isWatched(shown) || isWatched(StaticCopier.writableArrayOf(shown))) {
        count++;
        beforeWrite.run();
        return;
      }
    }
    // An entry does not lead to its map, nor does a set's iterator lead to its set.
    if (hasTables
        && (bottom instanceof Map.Entry
            || (bottom instanceof Map && target != bottom && !(target instanceof TreeSet)))) {
      count++;
      beforeWrite.run();
    } else {
      other = target;
    }
  }

  private boolean isWatched(@Nullable Object object) {
    return object != null
        && classes.contains(object.getClass())
        && (copies.contains(object) || misses.mustStay(object));
  }
}
