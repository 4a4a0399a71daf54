package quarry.runtime.search;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * One long for each of many fingerprints, in bounded memory. Of two entries that want one place,
 * the one that took more work stays. Threads share it without locks: an entry holds a hash of its
 * key and contents, so one that is half written matches by a chance of one in 2^64.
 */
public final class Table {
  /** They are aligned, but a check of that would cost time. */
  private static final ValueLayout.OfLong WORD = JAVA_LONG_UNALIGNED;

  // An entry's words. A bucket of two fills one line of the cache.
  private static final int LOW = 0;
  private static final int SEAL = Long.BYTES;
  private static final int VALUE = 2 * Long.BYTES;
  private static final int NOTES = 3 * Long.BYTES;
  private static final int ENTRY = 4 * Long.BYTES;
  private static final int BUCKET = 2 * ENTRY;

  private static final long FIRST_BYTES = 256 << 10;
  private static final int GROWTH = 8;
  private static final long MAX_BYTES =
      Long.highestOneBit(Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 7));

  // The notes hold the height, the kind and the logarithm of the work.
  private static final int KIND_SHIFT = 8;
  private static final int HEIGHT_SHIFT = 32;

  private final long maxBytes;
  private volatile MemorySegment words;

  /** One that does not grow fits in a core's own cache. */
  Table(boolean grows) {
    this(Pages.zeroed(FIRST_BYTES), grows ? MAX_BYTES : FIRST_BYTES);
  }

  Table(MemorySegment words, long maxBytes) {
    this.words = words;
    this.maxBytes = maxBytes;
  }

  /** One thread's way in. The fields describe what {@link #find} found last. */
  public final class Cursor {
    public long value;

    /** The entry holds wherever this many more levels are allowed below. */
    public int height;

    /** Up to 24 bits, for its user to say more about the value. */
    public int kind;

    /** The logarithm of its work. */
    int effort;

    private MemorySegment seen = words;
    private long evictions;

    public boolean find(long high, long low) {
      long at = bucket(seen, low);
      return matches(at, high, low) || matches(at + ENTRY, high, low);
    }

    /**
     * Brings the places of these keys into the cache together, which takes about as long as one.
     */
    public void fetch(long[] lows, int count) {
      MemorySegment all = seen;
      long sum = 0;
      for (int i = 0; i < count; i++) {
        sum += all.get(WORD, bucket(all, lows[i]));
      }
      value = sum;
    }

    /** {@code work} is any count that grows with what it took to find the value. */
    public void put(long high, long low, long value, int kind, int height, long work) {
      MemorySegment all = seen;
      long at = bucket(all, low);
      int effort = effortOf(work);
      int firstEffort = (byte) all.get(WORD, at + NOTES);
      if (all.get(WORD, at + LOW) == low) {
        effort = Math.max(effort, firstEffort);
      } else {
        evictions += all.get(WORD, at + ENTRY + LOW) == 0 ? 0 : 1;
        // Now and then any entry gives way, or those of finished jobs would stay for ever.
        if (effort >= firstEffort || (high & 255) == 0) {
          move(all, at, all, at + ENTRY);
        } else {
          at += ENTRY;
        }
      }
      write(at, high, low, value, kind, height, effort);
      if (evictions > all.byteSize() / BUCKET / 16) {
        evictions = 0;
        seen = grown(all);
      }
    }

    /** Keeps an entry whatever gives way to it, which takes no look at the others. */
    void replace(long high, long low, long value, int kind, int height, long work) {
      write(bucket(seen, low) + (low & ENTRY), high, low, value, kind, height, effortOf(work));
    }

    private void write(long at, long high, long low, long value, int kind, int height, int effort) {
      MemorySegment all = seen;
      long notes = ((long) height << HEIGHT_SHIFT) | ((long) kind << KIND_SHIFT) | effort;
      all.set(WORD, at + LOW, low);
      all.set(WORD, at + SEAL, seal(high, value, notes));
      all.set(WORD, at + VALUE, value);
      all.set(WORD, at + NOTES, notes);
    }

    private boolean matches(long at, long high, long low) {
      MemorySegment all = seen;
      if (all.get(WORD, at + LOW) != low) {
        return false;
      }
      value = all.get(WORD, at + VALUE);
      long notes = all.get(WORD, at + NOTES);
      height = (int) (notes >>> HEIGHT_SHIFT);
      kind = (int) notes >>> KIND_SHIFT;
      effort = (byte) notes;
      return all.get(WORD, at + SEAL) == seal(high, value, notes);
    }
  }

  public Cursor cursor() {
    return new Cursor();
  }

  private synchronized MemorySegment grown(MemorySegment full) {
    if (words.equals(full) && full.byteSize() < maxBytes) {
      MemorySegment larger = Pages.zeroed(Math.min(maxBytes, GROWTH * full.byteSize()));
      for (long from = 0; from < full.byteSize(); from += ENTRY) {
        long low = full.get(WORD, from + LOW);
        if (low != 0) {
          long to = bucket(larger, low);
          move(full, from, larger, larger.get(WORD, to + LOW) == 0 ? to : to + ENTRY);
        }
      }
      words = larger;
    }
    return words;
  }

  private static void move(MemorySegment source, long from, MemorySegment target, long to) {
    for (int word = 0; word < ENTRY; word += Long.BYTES) {
      target.set(WORD, to + word, source.get(WORD, from + word));
    }
  }

  /** No job knows {@code high}, so none can choose two contents that have one seal. */
  private static long seal(long high, long value, long notes) {
    return mix(mix(high ^ value) + notes);
  }

  private static long mix(long word) {
    word = (word ^ word >>> 32) * 0xBF58476D1CE4E5B9L;
    word = (word ^ word >>> 29) * 0x94D049BB133111EBL;
    return word ^ word >>> 32;
  }

  static int effortOf(long work) {
    return Long.SIZE - Long.numberOfLeadingZeros(work);
  }

  private static long bucket(MemorySegment all, long low) {
    return low & (all.byteSize() - BUCKET);
  }
}
