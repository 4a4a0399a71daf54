package quarry.runtime.codec;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The labelled objects of one class that a run was given. A data set has very many, and hashing
 * them would take far longer than copying them. They mostly come in the order of their labels and
 * leave in that order too, so each index is made only when that fails.
 */
final class Arrivals {
  /** So many searches through all of them cost less than an index. */
  private static final int MAX_SCANS = 4;

  /** An object, and its number in the encoding that last wrote it. */
  static final class Arrival {
    final Object object;
    final long label;
    private final int place;
    @Nullable Numbering writtenIn;
    int number;

    private Arrival(Object object, long label, int place) {
      this.object = object;
      this.label = label;
      this.place = place;
    }
  }

  private final List<Arrival> all = new ArrayList<>();
  private final Map<Long, Arrival> byLabel = new HashMap<>();
  private @Nullable IdentityHashMap<Object, Arrival> byObject;
  private long highestLabel = Long.MIN_VALUE;
  private int next;
  private int scans;

  /** Both must be new. */
  void add(Object object, long label) {
    Arrival arrival = new Arrival(object, label, all.size());
    all.add(arrival);
    highestLabel = Math.max(highestLabel, label);
    if (byObject != null) {
      byObject.put(object, arrival);
    }
  }

  @Nullable Object withLabel(long label) {
    if (label > highestLabel) {
      return null;
    }
    for (Arrival arrival : all.subList(byLabel.size(), all.size())) {
      byLabel.put(arrival.label, arrival);
    }
    Arrival found = byLabel.get(label);
    return found == null ? null : found.object;
  }

  @SuppressWarnings("ReferenceEquality")
  @Nullable Arrival of(Object object) {
    Arrival found =
        next < all.size() && all.get(next).object == object ? all.get(next) : search(object);
    if (found != null) {
      next = (found.place + 1) % all.size();
    }
    return found;
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable Arrival search(Object object) {
    if (scans++ < MAX_SCANS) {
      for (Arrival arrival : all) {
        if (arrival.object == object) {
          return arrival;
        }
      }
      return null;
    }
    if (byObject == null) {
      byObject = new IdentityHashMap<>(all.size());
      for (Arrival arrival : all) {
        byObject.put(arrival.object, arrival);
      }
    }
    return byObject.get(object);
  }
}
