package quarry.runtime.search;

import java.util.Arrays;

/** The fingerprints of what is under way, innermost last. One that comes twice closes a cycle. */
public final class CallStack {
  private static final int BUCKETS = 4096;

  // Places count from 1. Each bucket has its latest place, and each place the one before it.
  private final int[] latest = new int[BUCKETS];
  private int[] earlier = new int[64];
  private long[] highs = new long[64];
  private long[] lows = new long[64];
  private int size;

  public boolean has(long high, long low) {
    int place = latest[bucket(low)];
    while (place != 0 && (highs[place] != high || lows[place] != low)) {
      place = earlier[place];
    }
    return place != 0;
  }

  public void push(long high, long low) {
    if (++size == earlier.length) {
      earlier = Arrays.copyOf(earlier, 2 * size);
      highs = Arrays.copyOf(highs, 2 * size);
      lows = Arrays.copyOf(lows, 2 * size);
    }
    highs[size] = high;
    lows[size] = low;
    earlier[size] = latest[bucket(low)];
    latest[bucket(low)] = size;
  }

  public void pop() {
    latest[bucket(lows[size])] = earlier[size];
    size--;
  }

  private static int bucket(long low) {
    return (int) low & (BUCKETS - 1);
  }
}
