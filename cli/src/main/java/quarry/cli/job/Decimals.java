package quarry.cli.job;

import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.cli.Spreadsheet;

/**
 * Rewrites a table's numbers as Java reads them. A point is a decimal point, unless the table has
 * decimal commas. Only cells like 1.234 and 1,234 depend on that.
 */
final class Decimals {
  /** French spreadsheets part thousands with a space that does not break. */
  private static final Pattern SPACED =
      Pattern.compile("[-+]?[1-9]\\d{0,2}(?:[\\u00a0\\u202f]\\d{3})++(?:[.,]\\d++)?");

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

  private final @Nullable Mark given;
  private final char separator;
  private final boolean hasSemicolons;
  private boolean hasPoints;
  private boolean hasCommas;

  /** Those may be lists, so they only raise a doubt. */
  private boolean hasUnreadCommas;

  Decimals(@Nullable Mark given, Spreadsheet.Layout layout) {
    this.given = given;
    separator = layout.separator();
    hasSemicolons = separator == ';' && layout.titles().size() > 1;
  }

  /** Notes the cells that only one mark can explain. */
  void survey(List<Column> columns, Iterator<Spreadsheet.Row> rows) {
    while (given == null && rows.hasNext()) {
      Spreadsheet.Row row = rows.next();
      for (int i = 0; i < columns.size(); i++) {
        Column column = columns.get(i);
        String word = bare(ungrouped(row.cell(i), column));
        if (!hasMark(word) || column == Column.TEXT || column == Column.FRACTIONS) {
          continue;
        }
        boolean asPoint = Mark.POINT.suits(word);
        boolean asComma = Mark.COMMA.suits(word);
        hasPoints |= asPoint && !asComma && word.contains(".");
        if (asComma && word.contains(",") && (!asPoint || hasSemicolons)) {
          hasCommas |= isNumbers(column);
          hasUnreadCommas |= separator != ',';
        }
      }
    }
  }

  /** Null if the table shows both. */
  @Nullable Mark mark() {
    if (given != null) {
      return given;
    } else if (hasCommas) {
      return hasPoints ? null : Mark.COMMA;
    }
    return hasUnreadCommas && !hasPoints ? null : Mark.POINT;
  }

  /** The cell as the job should get it. */
  String plain(String written, Column column) throws Doubt {
    String cell = ungrouped(written, column);
    String word = bare(cell);
    if (!hasMark(word)) {
      return cell;
    } else if (isNumbers(column)) {
      return number(word, column);
    } else if (column == Column.FRACTIONS
        && given != Mark.POINT
        && (separator == ';' || mark() == Mark.COMMA)) {
      requireOneList(word);
    } else if (column == Column.ARGUMENT
        && given == null
        && separator != ','
        && word.contains(",")
        && Mark.COMMA.suits(word)) {
      throw new Doubt(word, Mark.COMMA.plain(word), "the list " + word.replace(",", ", "));
    }
    return cell;
  }

  private String ungrouped(String cell, Column column) {
    return isNumbers(column) && SPACED.matcher(cell).matches() ? cell.replaceAll("\\h", "") : cell;
  }

  /** A module's "2,5" may be a list, unless the separator or the option says otherwise. */
  private boolean isNumbers(Column column) {
    return column.isNumber()
        || (column == Column.ARGUMENT && (given == null ? separator == ';' : given == Mark.COMMA));
  }

  private String number(String word, Column column) throws Doubt {
    boolean asPoint = Mark.POINT.suits(word);
    boolean asComma = Mark.COMMA.suits(word);
    Mark mark = mark();
    if (asPoint && asComma) {
      // Nothing in the table shows its mark, and a decimal point does not settle these two.
      boolean isOpen =
          given == null
              && !hasCommas
              && !hasPoints
              && (word.contains(",") || (column == Column.WHOLE && hasSemicolons));
      if (mark == null || isOpen) {
        throw new Doubt(word, Mark.POINT.plain(word), Mark.COMMA.plain(word));
      }
      return mark.plain(word);
    } else if (asComma && given != Mark.POINT && (mark == Mark.COMMA || word.contains(","))) {
      return Mark.COMMA.plain(word);
    }
    return asPoint && given != Mark.COMMA && column.isNumber() ? Mark.POINT.plain(word) : word;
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
