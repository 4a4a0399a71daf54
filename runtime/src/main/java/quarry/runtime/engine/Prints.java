package quarry.runtime.engine;

import java.util.Arrays;

/** A set of fingerprints, numbered in the order in which they came. It forgets none. */
final class Prints {
  static final int ABSENT = -1;

  /** Open addressing. A slot holds one more than a print's number. */
  private int[] slots = new int[1024];

  private long[] words = new long[slots.length];
  private int size;

  int size() {
    return size;
  }

  int numberOf(long high, long low) {
    return slots[slotOf(high, low)] - 1;
  }

  /** Says whether it is new. */
  boolean add(long high, long low) {
    int slot = slotOf(high, low);
    if (slots[slot] != 0) {
      return false;
    }
    words[2 * size] = high;
    words[2 * size + 1] = low;
    slots[slot] = ++size;
    if (2 * size == slots.length) {
      slots = new int[2 * slots.length];
      words = Arrays.copyOf(words, slots.length);
      for (int i = 0; i < size; i++) {
        slots[slotOf(words[2 * i], words[2 * i + 1])] = i + 1;
      }
    }
    return true;
  }

  private int slotOf(long high, long low) {
    int slot = (int) low & (slots.length - 1);
    for (int taken; (taken = slots[slot]) != 0; slot = (slot + 1) & (slots.length - 1)) {
      if (words[2 * taken - 2] == high && words[2 * taken - 1] == low) {
        break;
      }
    }
    return slot;
  }
}
