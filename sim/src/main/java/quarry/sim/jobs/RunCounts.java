package quarry.sim.jobs;

/** Counts up to 255 for each 56-bit key, in eight bytes an entry, so 50 million steps fit. */
final class RunCounts {
  private static final long COUNT_MASK = 0xFF;

  private long[] slots = new long[16];
  private int size;

  int get(long key) {
    return (int) (slots[find(slots, key)] & COUNT_MASK);
  }

  /** Adds one, and gives the new count. */
  int increment(long key) {
    int count = (int) Math.min(COUNT_MASK, get(key) + 1);
    put(key, count);
    return count;
  }

  /** The count is from 1 to 255. */
  void put(long key, int count) {
    if (size > slots.length / 4 * 3) {
      grow();
    }
    int slot = find(slots, key);
    size += slots[slot] == 0 ? 1 : 0;
    slots[slot] = (key & ~COUNT_MASK) | count;
  }

  private void grow() {
    long[] larger = new long[slots.length * 2];
    for (long entry : slots) {
      if (entry != 0) {
        larger[find(larger, entry)] = entry;
      }
    }
    slots = larger;
  }

  private static int find(long[] slots, long key) {
    int slot = (int) (key >>> 32) & (slots.length - 1);
    while (slots[slot] != 0 && ((slots[slot] ^ key) & ~COUNT_MASK) != 0) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }
}
