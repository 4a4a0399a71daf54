package quarry.cli;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.cli.Spreadsheet.Layout;

/**
 * Finds the one row that names a table's columns, and the separator under which it does. If none or
 * two fit, the table is refused. See journal/reading-tables.md.
 */
public final class HeaderSearch {
  private static final int MAX_TITLE_ROWS = 20;
  private static final Pattern ONLY_SEPARATORS = Pattern.compile("[,;\\h\\v]*+");
  private static final Pattern NUMBER =
      Pattern.compile("[-+]?\\d[\\d.]*+(,\\d++)?([eE][-+]?\\d++)?");

  private static final Pattern SAVED_NUMBER =
      Pattern.compile("-?(\\d[\\d.]*+(e[-+]\\d++)?|nan|inf)");

  /** What a reader looks for in a table. */
  public interface Columns {
    /** How many of the wanted columns these titles name. */
    long namedBy(List<String> titles);

    /** False if the cell cannot be data under that title, as a word cannot be a number. */
    default boolean mayHold(String title, String cell) {
      return true;
    }

    /** Whether a header of two titles could be meant as the first alone, over fractions. */
    default boolean mayBeOneColumn(List<String> titles) {
      return true;
    }
  }

  private final Path file;
  private final Spreadsheet.Text text;
  private final TableOptions options;

  /** Each of the first rows under each separator, by line and then by separator. */
  private final List<Layout> candidates = new ArrayList<>();

  private @Nullable CsvParseException badQuotes;

  public HeaderSearch(Path file, Spreadsheet.Text text, TableOptions options) throws IOException {
    this.file = file;
    this.text = text;
    this.options = options;
    String separators = options.separators();
    for (int i = 0; i < separators.length(); i++) {
      addCandidates(separators.charAt(i));
    }
    // A tab is never just a space in a title, even beside a blank one.
    List<Layout> withTabs =
        candidates.stream().filter(it -> it.separator() == '\t' && it.fields() > 1).toList();
    candidates.removeIf(it ->
        it.fields() == 1
            && withTabs.stream().anyMatch(tabs -> tabs.headerLine() == it.headerLine()));
    if (options.delimiter == null) {
      preferSpaces();
    }
    candidates.sort(Comparator.comparingLong(Layout::headerLine));
  }

  private void addCandidates(char separator) throws IOException {
    Integer given = options.headerLine;
    try (Stream<CsvLine> lines = CsvLine.read(text.open(), separator)) {
      lines
          .filter(line -> !ONLY_SEPARATORS.matcher(String.join("", line.cells())).matches())
          .filter(line -> given == null || line.number() == given)
          .limit(given == null ? MAX_TITLE_ROWS + 1 : 1)
          .map(line -> Spreadsheet.decoded(file, line))
          .forEach(line -> candidates.add(layoutOf(line, separator)));
    } catch (CsvParseException e) {
      // Quotes that are out of place for one separator may be right for the next.
      badQuotes = badQuotes == null ? e : badQuotes;
    }
  }

  /** R's write.table and NumPy's savetxt use spaces by default. Nothing else is taken to. */
  private void preferSpaces() throws IOException {
    try (Stream<CsvLine> lines = CsvLine.read(text.open(), ' ')) {
      CsvLine first = lines.findFirst().orElse(null);
      if (first == null || first.width() == 0 || options.headerLine != null) {
        return;
      }
      Layout layout = layoutOf(first, ' ');
      boolean isNumpys =
          first.cells().getFirst().equals("#")
              && layout.fields() > 1
              && hasOnly(
                  layout,
                  row ->
                      row.cells().size() == layout.fields()
                          && row.cells().stream().allMatch(SAVED_NUMBER.asMatchPredicate()));
      if (isNumpys || hasRowNames(layout)) {
        candidates.clear();
        candidates.add(layout);
      }
    } catch (CsvParseException e) {
      // Its quotes belong to another separator.
    }
  }

  /** NumPy's savetxt writes "# " before a header. */
  private static Layout layoutOf(CsvLine line, char separator) {
    int from = separator == ' ' && line.width() > 1 && line.cells().getFirst().equals("#") ? 1 : 0;
    List<String> titles = new ArrayList<>(line.cells().subList(from, line.width()));
    titles.set(0, titles.getFirst().replaceFirst("^# (?=\\S)", ""));
    return new Layout(separator, line.number(), titles, line.cells().size() - from);
  }

  /** The header is the row that names the most columns. {@code wanted} has their names. */
  public Layout naming(List<String> wanted, Columns columns) throws IOException {
    long most = candidates.stream().mapToLong(it -> columns.namedBy(it.titles())).max().orElse(0);
    if (most == 0) {
      throw noHeader("a header with a column \"" + String.join("\" or \"", wanted) + "\"");
    }
    List<Layout> named =
        candidates.stream().filter(it -> columns.namedBy(it.titles()) == most).toList();
    Layout chosen = named.getFirst();
    for (Layout other : named) {
      boolean isAnother = other.headerLine() > chosen.headerLine() || splitsATitle(other, chosen);
      if (isAnother && fits(other) && hasRow(other, row -> isData(row, other, columns))) {
        if (fits(chosen) || !isTitleOf(chosen, other)) {
          throw twoReadings(chosen, other);
        }
        chosen = other;
      }
    }
    return checked(chosen, columns);
  }

  /** For a table whose columns may have any names. Its header is its first row. */
  public Layout firstRow() throws IOException {
    if (candidates.isEmpty()) {
      throw noHeader("a header");
    }
    Layout chosen = candidates.getFirst();
    for (Layout other : onLineOf(chosen)) {
      int more = other.titles().size() - chosen.titles().size();
      boolean isBetter = more > 0 || (more == 0 && (chosen.titles().size() == 1 || !fits(chosen)));
      if (isBetter && splitsATitle(other, chosen)) {
        chosen = other;
      }
    }
    if (options.headerLine == null && chosen.titles().stream().allMatch(HeaderSearch::isNumber)) {
      throw Problem.usage(
          "%s begins with numbers, where its header should be. Add one, or if those are its titles, pass --header-line %d"
              .formatted(file, chosen.headerLine()));
    }
    return checked(chosen, List::size);
  }

  /** Holds the chosen line against the other separators, under which it may name nothing. */
  private Layout checked(Layout chosen, Columns columns) throws IOException {
    for (Layout other : onLineOf(chosen)) {
      // "Dose, mg;Patient" names a dose only if it is cut in the wrong place.
      if (rarity(other) > rarity(chosen) && splitsATitle(other, chosen) && fits(other)) {
        throw twoReadings(chosen, other);
      }
    }
    // One title has no separator beside it, so the rows may have any.
    for (Layout same : onLineOf(chosen)) {
      if (same.titles().equals(chosen.titles()) && hasRowNames(same)) {
        List<String> all = Stream.concat(Stream.of(""), same.titles().stream()).toList();
        return new Layout(same.separator(), same.headerLine(), all, same.fields() + 1);
      } else if (same.titles().equals(chosen.titles()) && mayHaveRowNames(same, chosen)) {
        throw Problem.usage(
            "%s can be read in two ways, since each row has one cell more than line %d. Its first cell may be the row's name, as R writes it: then begin that line with a separator. Or it may be data: then %s"
                .formatted(
                    file,
                    chosen.headerLine(),
                    same.fields() == 1 && hasRow(same, row -> row.width() > 1)
                        ? "pass a --delimiter that the table lacks, such as '|'"
                        : "end that line with one"));
      }
    }
    List<String> titles = chosen.titles();
    // A spreadsheet with decimal commas has no semicolon to write if there is one column. Its
    // title may be "Dose, mg", with a space that no row has.
    Layout whole = new Layout(';', chosen.headerLine(), List.of(String.join(",", titles)), 1);
    boolean mayBeOneTitle =
        chosen.fields() == 1
            || (chosen.fields() == 2
                && titles.size() == 2
                && titles.get(1).startsWith(" ")
                && columns.mayBeOneColumn(titles));
    if (options.delimiter == null
        && chosen.separator() == ','
        && mayBeOneTitle
        && hasRow(chosen, row -> row.width() > 1)
        && !hasRow(chosen, row -> row.hasQuotes() || !isOneNumber(row))) {
      if (titles.size() > 1) {
        throw twoReadings(chosen, whole);
      }
      return whole;
    }
    return chosen;
  }

  /** R's write.table begins each row with its name in quotes, and writes no title for those. */
  private boolean hasRowNames(Layout layout) throws IOException {
    return hasOnly(
            layout, row -> row.beginsWithQuote() && row.cells().size() == layout.fields() + 1)
        && (layout.separator() == ' ' || hasRow(layout, row -> row.width() > layout.fields()))
        && hasQuotedTitles(layout);
  }

  /** Whether rows that would be taken without a word may begin with their names all the same. */
  private boolean mayHaveRowNames(Layout layout, Layout chosen) throws IOException {
    int fields = layout.fields();
    if (!hasOnly(layout, row -> row.cells().size() == fields + 1)) {
      return false;
    }
    return layout.separator() != chosen.separator()
        || hasOnly(layout, row -> row.width() <= fields)
        || (fields == 1
            && hasOnly(layout, row -> isNumbered(row, row.number() - layout.headerLine())));
  }

  /** R writes no number as 000, so that is the rest of the first. */
  private static boolean isNumbered(CsvLine row, long number) {
    return row.cells().getFirst().equals(Long.toString(number))
        && !row.cells().get(1).matches("0\\d++");
  }

  private boolean hasQuotedTitles(Layout layout) throws IOException {
    try (Stream<CsvLine> lines = CsvLine.read(text.open(), layout.separator())) {
      return lines
          .dropWhile(line -> line.number() < layout.headerLine())
          .limit(1)
          .allMatch(CsvLine::beginsWithQuote);
    }
  }

  private static boolean isOneNumber(CsvLine row) {
    String joined = String.join(",", row.cells());
    return isNumber(joined) && (row.width() == 1 || !joined.matches(".*\\.(?!\\d{3}[.,]).*"));
  }

  private static boolean isNumber(String cell) {
    return NUMBER.matcher(CsvLine.trimmed(cell)).matches();
  }

  private static int rarity(Layout layout) {
    return TableOptions.USUAL_SEPARATORS.indexOf(layout.separator());
  }

  private List<Layout> onLineOf(Layout layout) {
    return candidates.stream().filter(it -> it.headerLine() == layout.headerLine()).toList();
  }

  /** A tab beside a comma only lines the columns up. */
  private static boolean splitsATitle(Layout one, Layout other) {
    return !one.titles().equals(other.titles())
        && (other.titles().getFirst().startsWith(String.valueOf(one.separator()))
            || other.titles().stream()
                .anyMatch(title -> CsvLine.trimmed(title).indexOf(one.separator()) >= 0));
  }

  private static boolean isData(CsvLine row, Layout layout, Columns columns) {
    for (int i = 0; i < layout.titles().size(); i++) {
      if (!columns.mayHold(layout.titles().get(i), i < row.width() ? row.cells().get(i) : "")) {
        return false;
      }
    }
    return true;
  }

  /** Whether it has rows, none wider than its header, and at least half with its separator. */
  private boolean fits(Layout layout) throws IOException {
    int width = layout.titles().size();
    long rows = 0;
    long split = 0;
    try (Stream<CsvLine> lines = rowsOf(layout)) {
      for (Iterator<CsvLine> below = lines.iterator(); below.hasNext(); rows++) {
        CsvLine line = below.next();
        if (line.width() > width) {
          return false;
        }
        split += layout.fields() == 1 || line.cells().size() > 1 ? 1 : 0;
      }
    } catch (CsvParseException e) {
      return false;
    }
    return rows > 0 && 2 * split >= rows;
  }

  /** No row of data may lie between the two, and a few bad rows must not be enough. */
  private boolean isTitleOf(Layout first, Layout later) throws IOException {
    List<Layout> above =
        candidates.stream()
            .filter(it -> it.separator() == later.separator())
            .filter(it -> it.headerLine() < later.headerLine())
            .toList();
    int width = above.stream().mapToInt(it -> it.titles().size()).max().orElse(0);
    return above.stream().allMatch(it -> it.headerLine() <= first.headerLine())
        && !hasRow(later, row -> row.width() <= width);
  }

  private boolean hasOnly(Layout layout, Predicate<CsvLine> test) throws IOException {
    try {
      return !hasRow(layout, test.negate()) && hasRow(layout, _ -> true);
    } catch (CsvParseException e) {
      return false;
    }
  }

  private boolean hasRow(Layout layout, Predicate<CsvLine> test) throws IOException {
    try (Stream<CsvLine> lines = rowsOf(layout)) {
      return lines.anyMatch(test);
    }
  }

  private Stream<CsvLine> rowsOf(Layout layout) throws IOException {
    return CsvLine.read(text.open(), layout.separator())
        .filter(line -> line.number() > layout.headerLine());
  }

  private Problem noHeader(String wanted) {
    if (badQuotes != null) {
      return Spreadsheet.badQuotes(file, badQuotes);
    }
    return Problem.usage(
        "%s needs %s, and %s. --delimiter and --header-line say where to look"
            .formatted(
                file,
                wanted,
                candidates.isEmpty()
                    ? "has no row there"
                    : "has none. It begins " + candidates.getFirst().inWords()));
  }

  private Problem twoReadings(Layout one, Layout other) {
    return Problem.usage(
        "%s can be read in two ways: %s, or %s. Say which with %s"
            .formatted(
                file,
                one.inWords(),
                other.inWords(),
                one.headerLine() == other.headerLine() ? "--delimiter" : "--header-line"));
  }
}
