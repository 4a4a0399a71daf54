package quarry.cli.job;

import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.cli.Spreadsheet;

/**
 * Rewrites a table's numbers with decimal points and no marks between thousands. Only cells like
 * 1.234 and 1,234 have two readings. The numbers that the job reads can settle those, and other
 * cells can only raise a doubt. See journal/reading-tables.md.
 */
final class Decimals {
  /** French spreadsheets part thousands with a space that does not break. */
  private static final Pattern SPACED =
      Pattern.compile("[-+]?[1-9]\\d{0,2}(?:[\\u00a0\\u202f]\\d{3})++(?:[.,]\\d++)?");

  private static final Pattern NUMBER_WITHOUT_MARK =
      Pattern.compile("(?i)(?:[-+]?(?:\\d++(?:e[-+]?\\d++)?|inf|nan)|na)?");

  /** A decimal mark. The other one then stands between thousands. */
  enum Mark {
    POINT(".", ","),
    COMMA(",", ".");

    private final String decimal;
    private final String thousands;
    private final Pattern number;

    Mark(String decimal, String thousands) {
      this.decimal = decimal;
      this.thousands = thousands;
      String groups = "[1-9]\\d{0,2}(?:[%s]\\d{3})++".formatted(thousands);
      number =
          Pattern.compile(
              "[-+]?(?:%1$s|(?:%1$s|\\d*+)[%2$s]\\d++(?:[eE][-+]?\\d++)?)"
                  .formatted(groups, decimal));
    }

    boolean suits(String word) {
      return number.matcher(word).matches();
    }

    String plain(String word) {
      return word.replace(thousands, "").replace(decimal, ".");
    }
  }

  /** A cell has two readings. The message names both. */
  static final class Doubt extends Exception {
    private static final long serialVersionUID = 1;

    private Doubt(String word, String one, String other) {
      super(
          "%s may be %s or %s. Write one of those, or say which mark is decimal with --decimal . or --decimal ,"
              .formatted(word, one, other));
    }
  }

  /** What some cells show of their decimal mark. */
  private static final class Signs {
    /** A cell has it, and no other reading. */
    private final Set<Mark> certain = EnumSet.noneOf(Mark.class);

    /** A cell has it, in at least one reading. */
    private final Set<Mark> possible = EnumSet.noneOf(Mark.class);

    /** A cell such as 1.100 is doubted wherever nothing settles it. */
    private boolean hasLastZero;

    /** Says whether the word is a number under decimal commas. */
    boolean add(String word, boolean isNumber) {
      boolean asPoint = Mark.POINT.suits(word);
      boolean asComma = Mark.COMMA.suits(word);
      hasLastZero |= asPoint && asComma && word.endsWith("0");
      for (Mark mark : Mark.values()) {
        // 1.000.000 shows a mark only if it is surely a number, and no address.
        boolean shows = word.contains(mark.decimal) || (isNumber && asPoint != asComma);
        if (shows && (mark == Mark.POINT ? asPoint : asComma)) {
          possible.add(mark);
          if (asPoint != asComma) {
            certain.add(mark);
          }
        }
      }
      return asComma;
    }

    void addAll(Signs other) {
      certain.addAll(other.certain);
      possible.addAll(other.possible);
    }
  }

  private final @Nullable Mark given;
  private final char separator;
  private final boolean hasSemicolons;
  private final List<Column> columns;

  /** In a sweep's output, the job's values stand beside columns that were only copied. */
  private final boolean isOutput;

  /** Of a module's table. Programs that quote every cell still leave a missing one bare. */
  private final boolean quotesAll;

  private final List<Signs> byColumn;
  private final Signs read = new Signs();
  private final Signs all = new Signs();

  /** Of the unread columns, those that get decimal points, so that an output has no others. */
  private final boolean[] isConverted;

  Decimals(
      @Nullable Mark given,
      Spreadsheet.Layout layout,
      List<Column> columns,
      boolean isOutput,
      boolean quotesAll,
      Iterator<Spreadsheet.Row> rows) {
    this.given = given;
    separator = layout.separator();
    hasSemicolons = separator == ';' && layout.fields() > 1;
    this.columns = columns;
    this.isOutput = isOutput;
    byColumn = Stream.generate(Signs::new).limit(columns.size()).toList();
    isConverted = new boolean[columns.size()];
    this.quotesAll = quotesAll;
    if (given != Mark.POINT) {
      survey(rows);
    }
  }

  static boolean quotesAll(Spreadsheet.Row row) {
    return IntStream.range(0, row.cells().size())
        .allMatch(it -> row.quoted().get(it) || row.cell(it).isEmpty());
  }

  private void survey(Iterator<Spreadsheet.Row> rows) {
    int[] surveyed = where(it -> isNumbers(it) || columns.get(it) == Column.UNREAD);
    boolean[] hasText = new boolean[columns.size()];
    while (surveyed.length > 0 && rows.hasNext()) {
      Spreadsheet.Row row = rows.next();
      for (int i : surveyed) {
        String word = bare(ungrouped(row.cell(i)));
        if (isLabel(row, i)) {
          hasText[i] = true;
        } else if (hasMark(word)) {
          hasText[i] |= !byColumn.get(i).add(word, columns.get(i).isNumber());
        } else if (!hasText[i] && columns.get(i) == Column.UNREAD) {
          hasText[i] = !NUMBER_WITHOUT_MARK.matcher(word).matches();
        }
      }
    }
    byColumn.forEach(all::addAll);
    IntStream.of(where(this::isNumbers)).mapToObj(byColumn::get).forEach(read::addAll);
    if (mayHaveCommas()) {
      for (int i : where(it -> columns.get(it) == Column.UNREAD)) {
        // What nothing settles stays, unless a sweep of the output would take it with no doubt.
        Signs signs = byColumn.get(i);
        boolean isSettled = given != null || !settling(i).isEmpty();
        boolean wouldBeTaken = signs.possible.equals(Set.of(Mark.POINT)) && !signs.hasLastZero;
        isConverted[i] = !hasText[i] && (isSettled ? !signs.possible.isEmpty() : wouldBeTaken);
      }
    }
  }

  /** Where the job gives no type, quotes tell a text from a number. */
  private boolean isLabel(Spreadsheet.Row row, int at) {
    return switch (columns.get(at)) {
      case UNREAD -> isQuotedAsText(row, at);
      // Some programs quote whatever has a comma, so the option has to tell.
      case ARGUMENT ->
          !quotesAll
              && isQuotedAsText(row, at)
              && !(given == Mark.COMMA && row.cell(at).contains(","));
      default -> false;
    };
  }

  /** R quotes every text and no number. Others quote all cells, or those that need it. */
  private boolean isQuotedAsText(Spreadsheet.Row row, int at) {
    return row.quoted().get(at)
        && row.cell(at).indexOf(separator) < 0
        && row.quoted().nextClearBit(0) < row.cells().size();
  }

  private int[] where(IntPredicate test) {
    return IntStream.range(0, columns.size()).filter(test).toArray();
  }

  private boolean mayHaveCommas() {
    return given == null
        ? read.certain.contains(Mark.COMMA) || (hasSemicolons && read.certain.isEmpty())
        : given == Mark.COMMA;
  }

  /** Whether the numbers that the job reads have decimal commas. */
  boolean hasCommas() {
    return given == Mark.COMMA || (mayHaveCommas() && read.possible.contains(Mark.COMMA));
  }

  /** Whether the job does not read that column, and yet its numbers are rewritten. */
  boolean isConverted(int column) {
    return isConverted[column];
  }

  /** Without the last zeros of a number such as 1.250, which the next sweep would doubt. */
  static String unmistakable(String number) {
    return Mark.COMMA.suits(number) ? number.replaceFirst("\\.?0++$", "") : number;
  }

  /** The cell with a decimal point, if it is a number. */
  String plain(String written, Spreadsheet.Row row, int at) throws Doubt {
    Column column = columns.get(at);
    if ((isNumbers(at) || isConverted[at]) && !isLabel(row, at)) {
      String cell = ungrouped(written);
      return hasMark(cell) ? number(bare(cell), at) : cell;
    } else if (column.isListOfNumbers() && given != Mark.POINT) {
      boolean mayBeCommas = hasSemicolons || mayHaveCommas();
      if (mayBeCommas && column == Column.FRACTIONS) {
        requireOneList(bare(written));
      }
      if (mayBeCommas || column == Column.WHOLES) {
        requireNoThousands(bare(written));
      }
    } else if (column == Column.ARGUMENT && given == null && separator != ',') {
      String word = bare(written);
      if (word.contains(",") && Mark.COMMA.suits(word)) {
        throw new Doubt(word, Mark.COMMA.plain(word), "the list " + word.replace(",", ", "));
      }
    }
    return written;
  }

  private static String ungrouped(String cell) {
    boolean hasGaps = cell.indexOf('\u00a0') >= 0 || cell.indexOf('\u202f') >= 0;
    return hasGaps && SPACED.matcher(cell).matches() ? cell.replaceAll("\\h", "") : cell;
  }

  /** A module's "2,5" may be a list, unless the separator or the option says otherwise. */
  private boolean isNumbers(int at) {
    Column column = columns.get(at);
    return column.isNumber()
        || (column == Column.ARGUMENT && (given == null ? separator == ';' : given == Mark.COMMA));
  }

  private String number(String word, int at) throws Doubt {
    boolean asPoint = Mark.POINT.suits(word);
    boolean asComma = Mark.COMMA.suits(word);
    if (asPoint && asComma) {
      Mark mark = given != null ? given : markOf(word, at);
      if (mark == null) {
        throw new Doubt(word, Mark.POINT.plain(word), Mark.COMMA.plain(word));
      }
      return mark.plain(word);
    } else if (asComma && given != Mark.POINT && (word.contains(",") || hasOnlyCommas(at))) {
      return Mark.COMMA.plain(word);
    }
    return asPoint && given != Mark.COMMA && columns.get(at).isNumber()
        ? Mark.POINT.plain(word)
        : word;
  }

  private boolean hasOnlyCommas(int at) {
    return given == Mark.COMMA || settling(at).equals(Set.of(Mark.COMMA));
  }

  /** The marks that are certain among the cells that may settle one of this column's. */
  private Set<Mark> settling(int at) {
    boolean isAlone = isOutput || (columns.get(at) == Column.UNREAD && read.certain.isEmpty());
    return (isAlone ? byColumn.get(at) : read).certain;
  }

  /** The decimal mark for a word with two readings, or null if both fit. */
  private @Nullable Mark markOf(String word, int at) {
    Set<Mark> settling = settling(at);
    if (!settling.isEmpty()) {
      return settling.size() == 1 ? settling.iterator().next() : null;
    }
    // Programs mark no thousands unless they are asked to, nor do they pad a fraction with zeros.
    Mark usual = hasSemicolons ? Mark.COMMA : Mark.POINT;
    boolean isAsUsual =
        all.possible.equals(Set.of(usual))
            && columns.get(at) != Column.WHOLE
            && (hasSemicolons || !word.endsWith("0"));
    return isAsUsual ? usual : null;
  }

  private static void requireNoThousands(String list) throws Doubt {
    List<String> marked =
        Stream.of(list.split(",", -1)).map(String::strip).filter(Mark.POINT::suits).toList();
    if (!marked.isEmpty() && marked.stream().allMatch(Mark.COMMA::suits)) {
      throw new Doubt(marked.getFirst(), marked.getFirst(), Mark.COMMA.plain(marked.getFirst()));
    }
  }

  private static void requireOneList(String word) throws Doubt {
    List<String> items = List.of(word.split(",\\s+", -1));
    if (items.stream().anyMatch(it -> it.contains(","))
        && items.stream().allMatch(it -> !it.contains(",") || Mark.COMMA.suits(it))) {
      throw new Doubt(
          word,
          "the list " + String.join(", ", items.stream().map(Mark.COMMA::plain).toList()),
          word.replaceAll(",\\s*", ", "));
    }
  }

  private static boolean hasMark(String word) {
    return word.indexOf('.') >= 0 || word.indexOf(',') >= 0;
  }

  private static String bare(String cell) {
    return cell.replace('\u00a0', ' ').strip();
  }
}
