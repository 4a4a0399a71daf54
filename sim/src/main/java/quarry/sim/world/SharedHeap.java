package quarry.sim.world;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import quarry.core.kernel.Heap;

/**
 * The endless heap of all machines. It keeps one copy of equal values, for as long as one machine
 * does. Of two values with one hash code only the first is shared, which costs only memory.
 */
final class SharedHeap implements Heap {
  private static final class Copy extends WeakReference<Object> {
    final int hash;

    Copy(Object value, int hash, ReferenceQueue<Object> queue) {
      super(value, queue);
      this.hash = hash;
    }
  }

  private final Map<Integer, Copy> copies = new ConcurrentHashMap<>();
  private final ReferenceQueue<Object> collected = new ReferenceQueue<>();

  @Override
  public boolean hasRoom(Use use, long bytes) {
    return true;
  }

  /** For any thread. */
  @Override
  @SuppressWarnings("unchecked") // It is of the value's own class.
  public <T> T shared(T value) {
    int hash = value.hashCode();
    Copy known = copies.get(hash);
    Object first = known == null ? null : known.get();
    if (first != null) {
      return first.getClass() == value.getClass() && first.equals(value) ? (T) first : value;
    }
    copies.put(hash, new Copy(value, hash, collected));
    // More than it adds, and never so many that the other lanes wait.
    for (int i = 0; i < 2 && collected.poll() instanceof Copy gone; i++) {
      copies.remove(gone.hash, gone);
    }
    return value;
  }
}
