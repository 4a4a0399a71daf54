package quarry.runtime.sandbox.support;

import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/**
 * A set of read-only arrays. Array stores ask whether their array is one, so the usual answer must
 * come from its length alone: the first identity hash of a new array is a call into the JVM.
 */
final class FrozenArrays {
  private static final int BUCKETS = 256;
  private static final int MAX_SCAN = 64;
  private static final int FEW = 4;

  private final Set<Object> all = Collections.newSetFromMap(new IdentityHashMap<>());

  /** A bucket stops growing once it is too long to scan. */
  private final Object[][] byLength = new Object[BUCKETS][0];

  /**
   * The first few of each bucket, which are all unless the last is taken. A check without a loop
   * can be lifted out of the job's loops.
   */
  private final Object[] firstFew = new Object[BUCKETS * FEW];

  private long lengthBits;

  /** An empty array is left out: nothing can change it, and {@code toArray} is often given one. */
  void add(Object array) {
    int length = Costs.arrayLength(array);
    if (length == 0 || !all.add(array)) {
      return;
    }
    lengthBits |= 1L << length;
    int bucket = length % BUCKETS;
    int count = byLength[bucket].length;
    if (count < FEW) {
      firstFew[bucket * FEW + count] = array;
    }
    if (count <= MAX_SCAN) {
      byLength[bucket] = Arrays.copyOf(byLength[bucket], count + 1);
      byLength[bucket][count] = array;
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
