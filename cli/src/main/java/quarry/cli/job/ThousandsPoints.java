package quarry.cli.job;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import quarry.cli.Problem;
import quarry.cli.Spreadsheet.Cells;
import quarry.runtime.job.Sweep;

/** Notices a 20.000 that may be 20000, where no semicolon shows how a table writes its numbers. */
final class ThousandsPoints {
  private static final Pattern GROUPED = Pattern.compile("[-+]?[1-9]\\d{0,2}\\.\\d{3}");
  private static final Pattern WITH_POINT = Pattern.compile("[-+]?\\d*+\\.\\d++([eE][-+]?\\d+)?");
  private static final Pattern SMALL = Pattern.compile("[-+]?\\d{1,4}");

  private static final Pattern HUNDREDS = Pattern.compile("[-+]?[1-9]\\d\\d");
  private static final Pattern WITH_COMMA = Pattern.compile("[-+]?[\\d.]+,(\\d{1,2}|\\d{4,})");

  /** How a column's bare hundreds compare with what may be its thousands. */
  private static final class Sizes {
    private static final int FAR = 20;

    private int mostHundreds;
    private int leastThousands = Integer.MAX_VALUE;
    private boolean areRound = true;

    void addWhole(String cell) {
      if (HUNDREDS.matcher(cell).matches()) {
        int size = Math.abs(Integer.parseInt(cell));
        mostHundreds = Math.max(mostHundreds, size);
        areRound &= size % 100 == 0;
      }
    }

    void addGrouped(String cell) {
      leastThousands = Math.min(leastThousands, Math.abs(Integer.parseInt(cell.replace(".", ""))));
    }

    /** A round 100 is as much an outlier beside 2718 as beside 2.718, so it says nothing. */
    boolean suggestThousands() {
      return !areRound || FAR * mostHundreds > leastThousands;
    }
  }

  private ThousandsPoints() {}

  /**
   * A program that pads its decimals with zeros pads them all, and seldom those of whole numbers.
   * One point that can only be decimal settles it for its column.
   */
  static void requireNone(
      Path file, List<Cells> columns, char separator, Iterator<Sweep.Row> rows) {
    BitSet isWhole = new BitSet();
    BitSet hasFraction = new BitSet();
    List<Sizes> sizes = Stream.generate(Sizes::new).limit(columns.size()).toList();
    boolean hasDecimalComma = false;
    Map<Integer, Sweep.Row> padded = new TreeMap<>();
    Map<Integer, Sweep.Row> unpadded = new TreeMap<>();
    boolean hasCommas = separator == ',' && columns.size() > 1;
    while (rows.hasNext()) {
      Sweep.Row row = rows.next();
      for (int i = 0; i < Math.min(columns.size(), row.cells().size()); i++) {
        String cell = row.cells().get(i).strip();
        if (SMALL.matcher(cell).matches()) {
          isWhole.set(i);
          sizes.get(i).addWhole(cell);
        } else if (GROUPED.matcher(cell).matches()) {
          (cell.endsWith("0") ? padded : unpadded).putIfAbsent(i, row);
          sizes.get(i).addGrouped(cell);
        } else if (WITH_POINT.matcher(cell).matches()) {
          hasFraction.set(i);
        } else {
          hasDecimalComma |= WITH_COMMA.matcher(cell).matches();
        }
      }
    }
    boolean mayGroup = !hasCommas && hasFraction.isEmpty();
    for (int i = 0; i < columns.size(); i++) {
      Sweep.Row row = padded.containsKey(i) ? padded.get(i) : unpadded.get(i);
      boolean isMixed = padded.containsKey(i) && isWhole.get(i);
      boolean isDoubtful =
          switch (columns.get(i)) {
            case UNREAD, TEXT -> false;
            case WITH_COMMAS ->
                isMixed
                    || (mayGroup
                        && (!unpadded.containsKey(i)
                            || sizes.get(i).suggestThousands()
                            || hasDecimalComma));
            case PLAIN -> isMixed || (mayGroup && padded.containsKey(i));
          };
      if (row != null && isDoubtful && !hasFraction.get(i)) {
        throw refusal(file, row.number(), row.cells().get(i).strip());
      }
    }
  }

  private static Problem refusal(Path file, long line, String cell) {
    String fraction = new BigDecimal(cell).stripTrailingZeros().toPlainString();
    return Problem.usage(
        "%s has %s in line %d, which may be %s or %s: take the points out of its thousands, or else write this one as %s0"
            .formatted(file, cell, line, cell.replace(".", ""), fraction, cell));
  }
}
