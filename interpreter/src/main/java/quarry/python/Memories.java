package quarry.python;

import java.lang.ref.WeakReference;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Arrays that runs have finished with, for all of a worker's jobs. Making one for each run would
 * triple the heap. A run overwrites all of its array first, so nothing passes from one to the next.
 */
final class Memories {
  /** The latest comes first, as it may still be in the processor's cache. */
  private static final Deque<WeakReference<byte[]>> SPARE = new ConcurrentLinkedDeque<>();

  private Memories() {}

  static byte[] take(int bytes) {
    for (Iterator<WeakReference<byte[]>> all = SPARE.iterator(); all.hasNext(); ) {
      WeakReference<byte[]> spare = all.next();
      byte[] memory = spare.get();
      if (memory == null) {
        all.remove();
      } else if (memory.length == bytes && SPARE.remove(spare)) {
        return memory;
      }
    }
    return new byte[bytes];
  }

  static void give(byte[] memory) {
    SPARE.push(new WeakReference<>(memory));
  }
}
