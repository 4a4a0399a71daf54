package quarry.cli.job;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import quarry.cli.Totals;

/** Notices that a table's last row adds up the others. Settings may do so by chance. */
final class SumRow {
  private static final Pattern NUMBER =
      Pattern.compile("[-+]?(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][-+]?\\d++)?");

  /** A spreadsheet adds the numbers that it holds, and saves them rounded. */
  private static final double ROUNDING = 1e-3;

  private final List<Column> columns;
  private final double[] sumsAbove;
  private final boolean[] hasBlankAbove;
  private List<String> last = List.of();
  private long rowsAbove = -1;

  SumRow(List<Column> columns) {
    this.columns = columns;
    sumsAbove = new double[columns.size()];
    hasBlankAbove = new boolean[columns.size()];
  }

  /** Takes the next row, with its numbers as the job gets them. */
  void add(List<String> cells) {
    if (++rowsAbove > 0) {
      for (int i = 0; i < sumsAbove.length; i++) {
        if (mayBeNumbers(i)) {
          sumsAbove[i] += number(i);
        }
        hasBlankAbove[i] |= cell(i).isBlank();
      }
    }
    last = cells;
  }

  /** A label and one sum show it. With no label, it takes the sums of all numbers, and more. */
  boolean isLast() {
    int[] numbers = all().filter(it -> !Double.isNaN(number(it)) && mayBeNumbers(it)).toArray();
    long sums = IntStream.of(numbers).filter(this::isSum).count();
    if (rowsAbove < 2 || sums == 0) {
      return false;
    }
    boolean lacksACell = all().anyMatch(it -> cell(it).isBlank() && !hasBlankAbove[it]);
    return last.stream().anyMatch(Totals::isLabel)
        || (sums == numbers.length && (lacksACell || (sums > 1 && rowsAbove > 2)));
  }

  private boolean isSum(int column) {
    double sum = sumsAbove[column];
    double slack = cell(column).contains(".") ? ROUNDING * Math.abs(sum) : 0;
    return sum != 0 && Math.abs(number(column) - sum) <= slack;
  }

  private boolean mayBeNumbers(int column) {
    return columns.get(column).isNumber() || columns.get(column) == Column.ARGUMENT;
  }

  private IntStream all() {
    return IntStream.range(0, columns.size());
  }

  private double number(int column) {
    String word = cell(column).strip();
    return NUMBER.matcher(word).matches() ? Double.parseDouble(word) : Double.NaN;
  }

  private String cell(int column) {
    return column < last.size() ? last.get(column) : "";
  }
}
