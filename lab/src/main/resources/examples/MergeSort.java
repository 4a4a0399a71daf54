import java.util.Arrays;
import java.util.List;
import quarry.api.Step;
import quarry.api.Task;

/** Sorts {@code count} random numbers, and hashes them in order. Its values grow up the tree. */
public record MergeSort(int count, long seed) implements Task<Integer> {
  private static final int LEAF_COUNT = 200_000;

  @Override
  public Step<Integer> run() {
    return Step.forward(new Part(0, count, seed)).then(all -> Step.done(Arrays.hashCode(all)));
  }

  /** The sequential program. */
  public Integer plain() {
    return Arrays.hashCode(new Part(0, count, seed).sorted());
  }

  record Part(int from, int to, long seed) implements Task<int[]> {
    @Override
    public Step<int[]> run() {
      if (to - from <= LEAF_COUNT) {
        return Step.done(sorted());
      }
      int middle = (from + to) >>> 1;
      return Step.all(List.of(new Part(from, middle, seed), new Part(middle, to, seed)))
          .then(two -> Step.done(merge(two.get(0), two.get(1))));
    }

    int[] sorted() {
      int[] numbers = new int[to - from];
      for (int i = 0; i < numbers.length; i++) {
        long x = (seed + from + i) * 0x9E3779B97F4A7C15L;
        numbers[i] = (int) (((x ^ (x >>> 31)) * 0xBF58476D1CE4E5B9L) >>> 32);
      }
      Arrays.sort(numbers);
      return numbers;
    }
  }

  private static int[] merge(int[] left, int[] right) {
    int[] merged = new int[left.length + right.length];
    int l = 0;
    int r = 0;
    while (l < left.length && r < right.length) {
      merged[l + r] = left[l] <= right[r] ? left[l++] : right[r++];
    }
    System.arraycopy(left, l, merged, l + r, left.length - l);
    System.arraycopy(right, r, merged, left.length + r, right.length - r);
    return merged;
  }
}
