package quarry.cli.coop;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quarry.cli.Spreadsheet.Row;

/**
 * Finds the last rows of a roster that may be remarks, such as "Exported on 1 May". A name can be
 * any text, so such a row is only doubted, and the operator decides.
 */
final class Footer {
  private static final int MAX_ROWS = 5;

  /** Remarks have these, and most names do not: a number, a date, a sign, or a small word. */
  private static final List<Pattern> SIGNS =
      Stream.of(
              "(?:^|[\\s(])\\d++(?:$|[\\s)])",
              "\\d[-/.]\\d",
              "[:©*#=<>]|--",
              "\\s(?!(?:van|von|de[lnr]?|d[aiou]s?|l[ae]|te[nr]|bin|binti|ibn|al|el|y|e)\\b)\\p{Ll}",
              "(?:\\S++\\s++){4}")
          .map(it -> Pattern.compile(it, Pattern.UNICODE_CHARACTER_CLASS))
          .toList();

  private final List<Row> rows;
  private final int name;
  private final int campus;
  private final List<Integer> rights;

  Footer(List<Row> rows, List<String> header) {
    this.rows = rows;
    name = header.indexOf("name");
    campus = header.indexOf("campus");
    rights = Stream.of("researcher", "always_on", "valid").map(header::indexOf).toList();
  }

  List<Row> rows() {
    int first = rows.size();
    while (first > Math.max(1, rows.size() - MAX_ROWS) && hasNoTerms(first - 1)) {
      first--;
    }
    List<Row> people = rows.subList(0, first);
    boolean allHaveMore = people.stream().noneMatch(Footer::hasOneCell);
    return IntStream.range(first, rows.size())
        .filter(it -> (allHaveMore && standsApart(it)) || isUnlike(rows.get(it), people))
        .mapToObj(rows::get)
        .toList();
  }

  /** A remark with a comma spills into the campus, but is none of the roster's. */
  private boolean hasNoTerms(int index) {
    Row row = rows.get(index);
    String place = row.cell(campus);
    return rights.stream().map(row::cell).allMatch(String::isEmpty)
        && (place.isEmpty()
            || rows.stream().limit(index).noneMatch(it -> it.cell(campus).equalsIgnoreCase(place)));
  }

  private boolean standsApart(int index) {
    return hasOneCell(rows.get(index)) && rows.get(index).line() > rows.get(index - 1).line() + 1;
  }

  private boolean isUnlike(Row row, List<Row> people) {
    for (Pattern sign : SIGNS) {
      for (int column : List.of(name, campus)) {
        Predicate<Row> hasSign = it -> sign.matcher(it.cell(column)).find();
        if (hasSign.test(row) && isRemark(row, column) && people.stream().noneMatch(hasSign)) {
          return true;
        }
      }
    }
    return false;
  }

  /** One word may be a student's number, and a campus has any words. */
  private boolean isRemark(Row row, int column) {
    String cell = row.cell(column);
    return column == name ? !cell.matches("[\\w.@-]*+") : cell.matches("[\\d\\W]++|.*\\d{4}.*");
  }

  private static boolean hasOneCell(Row row) {
    return row.cells().stream().filter(it -> !it.isEmpty()).count() == 1;
  }
}
