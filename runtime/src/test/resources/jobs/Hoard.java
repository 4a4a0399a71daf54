import java.math.*;
import java.util.*;
import quarry.api.*;

/** Uses all that a worker keeps between steps: tables, constants, memos, large arrays and shared tasks. */
public record Hoard(boolean shares, int size) implements Task<String> {
  enum Side { LEFT, RIGHT }

  static final int[][] WEIGHTS = {{1, 2}, {3, 4}};
  static final long[] PRIMES = {2, 3, 5, 7};
  static final String[] NAMES = {"a", "b"};
  static final List<int[]> ROWS = List.of(new int[] {5, 6}, new int[] {7, 8});
  static final Map<String, int[]> BY_NAME = Map.of("a", new int[] {9, 10});
  static final BigDecimal RATE = new BigDecimal("1.0625");
  @PerTask static final Map<Integer, Long> MEMO = new HashMap<>();
  static long total;

  static final class Dead extends RuntimeException {
    final int at;
    Dead(int at) { this.at = at; }
    public int hashCode() { return at % 2; }
    public boolean equals(Object other) { return other instanceof Dead dead && dead.at == at; }
  }

  public Step<String> run() {
    int n = size & 7;
    long[] data = new long[20_000];
    Arrays.setAll(data, i -> i * 31L);
    List<Task<?>> parts = new ArrayList<>();
    for (int i = 0; i < n; i++) {
      parts.add(new Move(i, new int[2][2], new long[4], new int[2], new String[2]));
      parts.add(new Scan(i, data, WEIGHTS, PRIMES));
      parts.add(shares ? new Cell(0, i) : new Texts(i, Side.values()[i % 2]));
    }
    if (shares) parts.add(new Cell(n - 1, 0));
    // This one fails, since it writes to a static field.
    if (shares && n == 2) parts.add(new Cell(0, 9));
    return Step.all((List<Task<Object>>) (List<?>) parts).then(all -> Step.done(all + constants()));
  }

  static String constants() {
    return Arrays.deepToString(new Object[] {WEIGHTS, PRIMES, NAMES, ROWS.toArray(), BY_NAME.get("a")});
  }

  static long fib(int n) {
    Long known = MEMO.get(n);
    if (known == null) MEMO.put(n, known = n < 2 ? n : fib(n - 1) + fib(n - 2));
    return known;
  }

  /** Writes to all that it is given. */
  record Move(int piece, int[][] board, long[] counts, int[] row, String[] names) implements Task<String> {
    public Step<String> run() {
      if (board != null) board[1][1] = piece + 100;
      if (counts != null) counts[0] = piece + 100;
      if (row != null) row[0] = piece + 100;
      if (names != null) names[0] = "moved";
      return Step.done(constants() + fib(piece & 31));
    }
  }

  record Scan(int from, long[] data, int[][] weights, long[] primes) implements Task<Long> {
    public Step<Long> run() {
      try {
        long sum = 0;
        for (int i = from; i < data.length; i++) if ((sum += data[i] * weights[i % 2][1] + primes[i % 4]) > 1L << 32) throw new Dead(i);
        return Step.done(sum);
      } catch (Dead dead) {
        return Step.done(dead.at + (long) dead.hashCode());
      }
    }
  }

  record Texts(int n, Side side) implements Task<List<Object>> {
    public Step<List<Object>> run() {
      int hash = Objects.hash(side, Comparator.naturalOrder(), new Object(), RoundingMode.UP);
      return Step.done(List.of(RATE.toString(), RATE.toString(), hash, "x" + n, BY_NAME.keySet() == BY_NAME.keySet()));
    }
  }

  record Cell(int left, int column) implements SharedTask<List<Cell>> {
    public Step<List<Cell>> run() {
      if (left <= 0 || left > 7) return column == 9 ? Step.done(List.of(new Cell(0, (int) ++total))) : Step.done(List.of(this));
      return Step.all(List.of(new Cell(left - 1, column), new Cell(left - 1, column + 1))).then(ways -> {
        List<Cell> path = new ArrayList<>(ways.get((left + column) % 3 == 0 ? 0 : 1));
        path.add(this);
        return Step.done(path);
      });
    }
  }
}
