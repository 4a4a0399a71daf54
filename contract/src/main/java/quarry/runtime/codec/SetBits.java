package quarry.runtime.codec;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.model.Malformed;

/** A {@code BitSet} as the list of its indexes, of which there may be too many to hold. */
final class SetBits extends AbstractList<Integer> {
  private final List<?> words;

  /** How many bits are set up to the end of each word. */
  private final int[] counts;

  private SetBits(List<?> words) {
    this.words = words;
    counts = new int[words.size()];
    long count = 0;
    for (int i = 0; i < counts.length; i++) {
      if (!(words.get(i) instanceof Long word)) {
        throw new Malformed(Tag.NOT_CANONICAL);
      }
      count += Long.bitCount(word);
      Malformed.unless(count <= Integer.MAX_VALUE, "a BitSet has too many bits");
      counts[i] = (int) count;
    }
  }

  /** From the plain parts of {@link Kind#BITS}. */
  static SetBits of(List<@Nullable Object> parts) {
    if (parts.size() == 1 && parts.getFirst() instanceof List<?> words) {
      return new SetBits(words);
    }
    throw new Malformed(Tag.NOT_CANONICAL);
  }

  @Override
  public Integer get(int index) {
    Objects.checkIndex(index, size());
    int found = Arrays.binarySearch(counts, index + 1);
    int at = found >= 0 ? found : -found - 1;
    while (at > 0 && counts[at - 1] > index) {
      at--;
    }
    long lowest = Long.expand(1L << (index - (at == 0 ? 0 : counts[at - 1])), (Long) words.get(at));
    return at * Long.SIZE + Long.numberOfTrailingZeros(lowest);
  }

  @Override
  public int size() {
    return counts.length == 0 ? 0 : counts[counts.length - 1];
  }
}
