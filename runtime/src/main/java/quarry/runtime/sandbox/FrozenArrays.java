package quarry.runtime.sandbox;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * A job's constant tables. Array stores ask whether their array is one, so the usual answer must
 * come from its length alone: the first identity hash of a new array is a call into the JVM.
 */
final class FrozenArrays {
  private static final int BUCKETS = 256;
  private static final int MAX_SCAN = 64;
  private static final int FEW = 4;

  private final Set<Object> all = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Object[][] byLength = new Object[BUCKETS][];

  /**
   * The first few of each bucket, which are all unless the last is taken. A check without a loop
   * can be lifted out of the job's loops.
   */
  private final Object[] firstFew = new Object[BUCKETS * FEW];

  private final long lengthBits;

  FrozenArrays(List<Object> arrays) {
    all.addAll(arrays);
    List<List<Object>> buckets = new ArrayList<>();
    for (int i = 0; i < BUCKETS; i++) {
      buckets.add(new ArrayList<>());
    }
    long bits = 0;
    for (Object array : arrays) {
      int length = Costs.arrayLength(array);
      bits |= 1L << length;
      buckets.get(length % BUCKETS).add(array);
    }
    lengthBits = bits;
    for (int i = 0; i < BUCKETS; i++) {
      byLength[i] = buckets.get(i).toArray();
      System.arraycopy(byLength[i], 0, firstFew, i * FEW, Math.min(FEW, byLength[i].length));
    }
  }

  /** Bit {@code n % 64} is set if a table has length {@code n}. */
  long lengthBits() {
    return lengthBits;
  }

  @SuppressWarnings("ReferenceEquality")
  boolean contains(Object array, int length) {
    int bucket = length & (BUCKETS - 1);
    if (firstFew[bucket * FEW + FEW - 1] != null) {
      return isAmong(byLength[bucket], array);
    }
    return firstFew[bucket * FEW] == array
        || firstFew[bucket * FEW + 1] == array
        || firstFew[bucket * FEW + 2] == array;
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isAmong(Object[] candidates, Object array) {
    if (candidates.length > MAX_SCAN) {
      return all.contains(array);
    }
    for (Object candidate : candidates) {
      if (candidate == array) {
        return true;
      }
    }
    return false;
  }
}
