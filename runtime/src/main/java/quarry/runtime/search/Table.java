package quarry.runtime.search;

/**
 * One long for each of many fingerprints, in bounded memory. Of two entries that want one place,
 * the one that took more work stays. Threads share it without locks: an entry's words are mixed
 * into its key, so one that is half written matches nothing.
 */
public final class Table {
  public static final int MAX_HEIGHT = (1 << 17) - 1;

  private static final int ENTRY = 3;
  private static final int BUCKET = 2 * ENTRY;
  private static final int FIRST_BUCKETS = 1 << 14;
  private static final int GROWTH = 16;
  private static final long MAX_BUCKETS =
      Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 8) / (BUCKET * Long.BYTES);

  // The second word holds 38 bits of the key, then the kind, the height and the work.
  private static final int WORK_BITS = 6;
  private static final int KIND_SHIFT = WORK_BITS + 17;
  private static final int KIND_MASK = 7;
  private static final long KEY_MASK = -1L << (KIND_SHIFT + 3);

  private final long maxBuckets;
  private volatile long[] words = new long[FIRST_BUCKETS * BUCKET];

  /** It starts with 768 KiB. */
  Table(boolean grows) {
    maxBuckets = grows ? MAX_BUCKETS : FIRST_BUCKETS;
  }

  /** One thread's way in. The fields describe what {@link #find} found last. */
  public final class Cursor {
    public long value;

    /** The entry holds wherever this many more levels are allowed below. */
    public int height;

    /** From 0 to 7, for its user to tell what the value is. */
    public int kind;

    private long[] seen = words;
    private long evictions;

    public boolean find(long high, long low) {
      long[] all = seen;
      int at = bucket(all, low);
      return matches(all, at, high, low) || matches(all, at + ENTRY, high, low);
    }

    /** {@code work} is any count that grows with what it took to find the value. */
    public void put(long high, long low, long value, int kind, int height, long work) {
      long[] all = seen;
      int at = bucket(all, low);
      int effort = Long.SIZE - Long.numberOfLeadingZeros(work);
      long first = all[at + 1];
      if (((first ^ low) & KEY_MASK) == 0) {
        effort = Math.max(effort, effortOf(first));
      } else {
        evictions += all[at + ENTRY + 1] == 0 ? 0 : 1;
        // Now and then any entry gives way, or those of finished jobs would stay for ever.
        if (effort >= effortOf(first) || (high & 255) == 0) {
          all[at + ENTRY] = all[at];
          all[at + ENTRY + 1] = first;
          all[at + ENTRY + 2] = all[at + 2];
        } else {
          at += ENTRY;
        }
      }
      long second =
          (low & KEY_MASK) | ((long) kind << KIND_SHIFT) | ((long) height << WORK_BITS) | effort;
      all[at] = high ^ second ^ value;
      all[at + 1] = second;
      all[at + 2] = value;
      if (evictions > FIRST_BUCKETS) {
        evictions = 0;
        seen = grown(all);
      }
    }

    private boolean matches(long[] all, int at, long high, long low) {
      long second = all[at + 1];
      value = all[at + 2];
      if ((all[at] ^ second ^ value) != high || ((second ^ low) & KEY_MASK) != 0) {
        return false;
      }
      height = (int) (second >>> WORK_BITS) & MAX_HEIGHT;
      kind = (int) (second >>> KIND_SHIFT) & KIND_MASK;
      return true;
    }
  }

  public Cursor cursor() {
    return new Cursor();
  }

  /** The entries are dropped, since their places cannot be told from what they keep. */
  @SuppressWarnings("ReferenceEquality")
  private synchronized long[] grown(long[] full) {
    long buckets = Math.min(maxBuckets, (long) GROWTH * full.length / BUCKET);
    if (words == full && buckets > full.length / BUCKET) {
      words = new long[(int) (2 * buckets > maxBuckets ? maxBuckets : buckets) * BUCKET];
    }
    return words;
  }

  private static int effortOf(long second) {
    return (int) second & ((1 << WORK_BITS) - 1);
  }

  /** From the bits of the key that the entry does not keep. */
  private static int bucket(long[] all, long low) {
    return (int) (((low & ~KEY_MASK) * (all.length / BUCKET)) >>> (KIND_SHIFT + 3)) * BUCKET;
  }
}
