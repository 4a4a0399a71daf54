package quarry.cli.job;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import quarry.cli.Problem;
import quarry.cli.Spreadsheet.Cells;
import quarry.runtime.job.Sweep;

/** Notices a 20.000 that may be 20000, where no semicolon shows how a table writes its numbers. */
final class ThousandsPoints {
  private static final Pattern GROUPED = Pattern.compile("[-+]?[1-9]\\d{0,2}\\.\\d{3}");
  private static final Pattern WITH_POINT = Pattern.compile("[-+]?\\d*+\\.\\d++([eE][-+]?\\d+)?");
  private static final Pattern SMALL = Pattern.compile("[-+]?\\d{1,4}");

  private ThousandsPoints() {}

  /**
   * A program that pads its decimals with zeros pads them all, and seldom those of whole numbers.
   * One point that can only be decimal settles it for its column.
   */
  static void requireNone(
      Path file, List<Cells> columns, char separator, Iterator<Sweep.Row> rows) {
    BitSet isWhole = new BitSet();
    BitSet hasFraction = new BitSet();
    Map<Integer, Sweep.Row> padded = new TreeMap<>();
    boolean hasCommas = separator == ',' && columns.size() > 1;
    while (rows.hasNext()) {
      Sweep.Row row = rows.next();
      for (int i = 0; i < Math.min(columns.size(), row.cells().size()); i++) {
        String cell = row.cells().get(i).strip();
        if (SMALL.matcher(cell).matches()) {
          isWhole.set(i);
        } else if (GROUPED.matcher(cell).matches()) {
          if (cell.endsWith("0")) {
            padded.putIfAbsent(i, row);
          }
        } else if (WITH_POINT.matcher(cell).matches()) {
          hasFraction.set(i);
        }
      }
    }
    padded.forEach((i, row) -> {
      boolean isDoubtful =
          switch (columns.get(i)) {
            case UNREAD, TEXT -> false;
            case WITH_COMMAS -> isWhole.get(i);
            case PLAIN -> isWhole.get(i) || (!hasCommas && hasFraction.isEmpty());
          };
      if (isDoubtful && !hasFraction.get(i)) {
        throw refusal(file, row.number(), row.cells().get(i).strip());
      }
    });
  }

  private static Problem refusal(Path file, long line, String cell) {
    String fraction = new BigDecimal(cell).stripTrailingZeros().toPlainString();
    return Problem.usage(
        "%s has %s in line %d, which may be %s or %s: write one of those"
            .formatted(file, cell, line, cell.replace(".", ""), fraction));
  }
}
