package quarry.cli;

import static java.util.Objects.requireNonNull;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.cli.Spreadsheet.Cells;
import quarry.cli.Spreadsheet.Layout;
import quarry.runtime.codec.Titles;

/**
 * Finds a table's separator and header. If there is more than one candidate, all rows are tried
 * against each, and the table is refused if two fit. See journal/reading-tables.md.
 */
final class TableReadings {
  /** Each is rarer within a cell than the one before. */
  private static final String SEPARATORS = ",;\t";

  private static final List<String> SEPARATOR_NAMES = List.of("commas", "semicolons", "tabs");
  private static final int MAX_TITLE_ROWS = 20;
  private static final int MAX_ECHOED_CHARS = 100;
  private static final Pattern DIGIT = Pattern.compile("\\b\\d");
  private static final Pattern NUMBER = Pattern.compile("[-+]?\\d+([.,]\\d+)?([eE][-+]?\\d+)?");
  private static final Pattern CAPITALISED = Pattern.compile("^\\h*\\p{Lu}\\p{L}");
  private static final Pattern PHRASE = Pattern.compile("\\H\\h+\\H");
  private static final Pattern YEAR = Pattern.compile("(19|20)\\d\\d");

  /** How the rows below a header suit it. */
  private enum Fit {
    /** There is none, or one is wider than the header, or has bad quotes. */
    NONE,
    /** Most lack the separator. */
    SPARSE,
    /** Some lack their last cells. */
    RAGGED,
    FULL
  }

  private final Path file;
  private final Spreadsheet.Text text;

  /** Each of the first rows under each separator, by line and then by separator. */
  private final List<Layout> candidates = new ArrayList<>();

  private final Map<Layout, CsvLine> written = new HashMap<>();
  private @Nullable CsvParseException badQuotes;

  TableReadings(Path file, Spreadsheet.Text text) throws IOException {
    this.file = file;
    this.text = text;
    for (int i = 0; i < SEPARATORS.length(); i++) {
      char separator = SEPARATORS.charAt(i);
      try (Stream<CsvLine> lines = CsvLine.read(text.open(), separator)) {
        lines
            .filter(line -> line.width() > 0)
            .limit(MAX_TITLE_ROWS + 1)
            .map(line -> Spreadsheet.decoded(file, line))
            .forEach(line -> {
              candidates.add(
                  new Layout(separator, line.number(), line.cells().subList(0, line.width())));
              written.put(candidates.getLast(), line);
            });
      } catch (CsvParseException e) {
        // Quotes that are out of place for one separator may be right for the next.
        badQuotes = badQuotes == null ? e : badQuotes;
      }
    }
    candidates.sort(Comparator.comparingLong(Layout::headerLine));
  }

  /**
   * The header is a row that names the most columns. {@code column} puts the test in words.
   *
   * @param readsOthers whether the caller also reads columns that the test does not name
   */
  Layout naming(String column, Function<String, Cells> cellsUnder, boolean readsOthers)
      throws IOException {
    Predicate<String> isColumn = title -> cellsUnder.apply(title) != Cells.UNREAD;
    long most = candidates.stream().mapToLong(it -> names(it, isColumn)).max().orElse(0);
    if (most == 0) {
      throw badQuotes != null
          ? Spreadsheet.badQuotes(file, column, badQuotes)
          : Problem.usage(
              "%s needs a header with a column \"%s\", between commas, semicolons or tabs"
                  .formatted(file, column));
    }
    List<Layout> named = candidates.stream().filter(it -> names(it, isColumn) == most).toList();
    Layout chosen = named.getFirst();
    for (Layout other : named.subList(1, named.size())) {
      if (!isRival(other, chosen, isColumn) || isMarkedByQuotes(chosen, other, isColumn)) {
        continue;
      }
      Fit fit = fit(other);
      if (other.headerLine() > chosen.headerLine()) {
        if (fit == Fit.FULL && fit(chosen) == Fit.NONE && isTitleOf(chosen, other)) {
          chosen = other;
        } else if (fit.compareTo(Fit.RAGGED) >= 0
            && !isRuledOutByTypes(other, chosen, cellsUnder)
            && ((readsOthers && other.titles().size() > 1)
                || !isHarmlessAsARow(other, chosen, isColumn))
            && !isNumberedAsARow(other, chosen, isColumn)) {
          throw ambiguous(chosen, other);
        }
      } else if (fit.compareTo(Fit.RAGGED) >= 0 && fit(chosen) != Fit.NONE) {
        throw ambiguous(chosen, other);
      } else if (fit == Fit.FULL) {
        chosen = other;
      }
    }
    requireNoRarerSeparator(chosen);
    if (most == 1) {
      int place = places(chosen, isColumn).getFirst();
      Cells cells = cellsUnder.apply(chosen.titles().get(place));
      requireNoDecimalCommas(chosen, cells, place == 0 && cells != Cells.PLAIN && !readsOthers);
    }
    return chosen;
  }

  /** The header is the first row. */
  Layout unnamed() throws IOException {
    if (candidates.isEmpty()) {
      throw Problem.usage(
          badQuotes == null
              ? file + " is empty"
              : "%s has bad quotes in its header (%s)".formatted(file, badQuotes.getMessage()));
    }
    List<Layout> splits = splitsOf(candidates.getFirst());
    Layout chosen = splits.getFirst();
    for (Layout other : splits) {
      if (splitsATitle(other, chosen)
          && other.titles().size() >= chosen.titles().size()
          && (other.titles().size() > chosen.titles().size()
              || chosen.titles().size() == 1
              || fit(chosen) == Fit.NONE)) {
        chosen = other;
      }
    }
    requireNoRarerSeparator(chosen);
    requireNoDecimalCommas(chosen, Cells.UNREAD, false);
    return chosen;
  }

  private static long names(Layout layout, Predicate<String> isColumn) {
    return layout.titles().stream().filter(isColumn).map(Spreadsheet::key).distinct().count();
  }

  /**
   * A row that has a column's name in that very column is data, unless it is like a header, or the
   * first is like a title.
   */
  private boolean isRival(Layout later, Layout first, Predicate<String> isColumn) {
    if (later.headerLine() == first.headerLine()) {
      return splitsATitle(later, first);
    } else if (later.separator() != first.separator()) {
      return splitsOf(later).stream()
          .filter(it -> it.separator() == first.separator())
          .allMatch(it -> splitsATitle(later, it));
    }
    List<Integer> places = places(first, isColumn);
    return !places(later, isColumn).equals(places)
        || later.titles().size() > first.titles().size()
        || (hasNumber(first)
            && !later.titles().get(places.getFirst()).equals(first.titles().get(places.getFirst())))
        || later.titles().stream().noneMatch(TableReadings::isNumber);
  }

  private static boolean hasNumber(Layout layout) {
    return layout.titles().stream().anyMatch(DIGIT.asPredicate());
  }

  /**
   * With the names in the same places, both readings give the same cells for the rows below both.
   * So the first is taken, unless its spelling, a remark or an empty row marks it as a title.
   */
  private boolean isHarmlessAsARow(Layout later, Layout first, Predicate<String> isColumn) {
    List<Integer> places = places(first, isColumn);
    return later.separator() == first.separator()
        && places.size() == 1
        && places(later, isColumn).equals(places)
        && later.titles().size() <= first.titles().size()
        && (!later.titles().equals(first.titles())
            || (first.titles().size() == 1 && later.headerLine() > first.headerLine() + 1))
        && !isLikeATitle(first, isColumn)
        && !hasOnlyRemarksBetween(first, later, places.getFirst())
        && candidates.stream()
            .anyMatch(it ->
                it.separator() == later.separator() && it.headerLine() == later.headerLine() - 1);
  }

  private boolean hasOnlyRemarksBetween(Layout first, Layout later, int place) {
    List<List<String>> between =
        candidates.stream()
            .filter(it -> it.separator() == first.separator())
            .filter(
                it -> it.headerLine() > first.headerLine() && it.headerLine() < later.headerLine())
            .map(Layout::titles)
            .toList();
    return !between.isEmpty()
        && between.stream()
            .allMatch(it -> place < it.size() && PHRASE.matcher(it.get(place)).find());
  }

  private static boolean isLikeATitle(Layout layout, Predicate<String> isColumn) {
    return hasNumber(layout)
        || layout.titles().stream().filter(isColumn).anyMatch(CAPITALISED.asPredicate());
  }

  /** A program may quote all cells of a title, but only a user quotes just the names. */
  private boolean isMarkedByQuotes(Layout header, Layout rival, Predicate<String> isColumn) {
    return IntStream.range(0, header.titles().size())
            .allMatch(i -> lineOf(header).isQuoted(i) == isColumn.test(header.titles().get(i)))
        && places(rival, isColumn).stream().noneMatch(lineOf(rival)::isQuoted);
  }

  private CsvLine lineOf(Layout candidate) {
    return requireNonNull(written.get(candidate));
  }

  /** Whether it has a number in an unread column of numbers. A year may be a column's title. */
  private boolean isNumberedAsARow(Layout later, Layout first, Predicate<String> isColumn)
      throws IOException {
    if (later.separator() != first.separator() || hasNumber(first) || fit(first) != Fit.FULL) {
      return false;
    }
    for (int i : places(later, it -> isNumber(it) && !YEAR.matcher(it.strip()).matches())) {
      if (!places(first, isColumn).contains(i)
          && !hasRow(first, row -> i >= row.width() || !isNumber(row.cells().get(i)))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isNumber(String cell) {
    return NUMBER.matcher(CsvLine.trimmed(cell)).matches();
  }

  /**
   * Under a title that was taken for the header, the true header is a row. A column that takes no
   * text refuses that row, so only a header with numbers below it could go unnoticed.
   */
  private boolean isRuledOutByTypes(Layout later, Layout first, Function<String, Cells> cellsUnder)
      throws IOException {
    Predicate<String> takesNoText =
        title -> cellsUnder.apply(title) != Cells.UNREAD && cellsUnder.apply(title) != Cells.TEXT;
    List<Integer> places = places(later, takesNoText);
    return !places.isEmpty()
        && !places(first, takesNoText).isEmpty()
        && !hasRow(
            later,
            row ->
                places.stream()
                    .allMatch(i -> i < row.width() && DIGIT.matcher(row.cells().get(i)).find()));
  }

  private boolean hasRow(Layout layout, Predicate<CsvLine> test) throws IOException {
    try (Stream<CsvLine> lines = CsvLine.read(text.open(), layout.separator())) {
      return lines.filter(line -> line.number() > layout.headerLine()).anyMatch(test);
    }
  }

  private static List<Integer> places(Layout layout, Predicate<String> isColumn) {
    return IntStream.range(0, layout.titles().size())
        .filter(i -> isColumn.test(layout.titles().get(i)))
        .boxed()
        .toList();
  }

  /** A tab beside a comma only lines the columns up. */
  private static boolean splitsATitle(Layout one, Layout other) {
    return one.separator() != other.separator()
        && other.titles().stream()
            .anyMatch(title -> CsvLine.trimmed(title).indexOf(one.separator()) >= 0)
        && !one.titles().equals(other.titles());
  }

  private List<Layout> splitsOf(Layout layout) {
    return candidates.stream().filter(it -> it.headerLine() == layout.headerLine()).toList();
  }

  /** No row of data may lie between the two, and a few bad rows must not be enough. */
  private boolean isTitleOf(Layout first, Layout later) throws IOException {
    List<Layout> above =
        candidates.stream()
            .filter(
                it -> it.separator() == later.separator() && it.headerLine() < later.headerLine())
            .toList();
    int width = above.stream().mapToInt(it -> it.titles().size()).max().orElse(0);
    return above.stream().allMatch(it -> it.headerLine() <= first.headerLine())
        && !hasRow(later, row -> row.width() <= width);
  }

  /** "Dose, mg;Patient" names a dose only if it is cut in the wrong place. */
  private void requireNoRarerSeparator(Layout chosen) throws IOException {
    for (Layout other : splitsOf(chosen)) {
      if (SEPARATORS.indexOf(other.separator()) > SEPARATORS.indexOf(chosen.separator())
          && splitsATitle(other, chosen)
          && fit(other).compareTo(Fit.RAGGED) >= 0) {
        throw ambiguous(chosen, other);
      }
    }
  }

  /**
   * The same for "Dose, mg" above "2,5", where a single column leaves no semicolon to see.
   *
   * @param dropsDecimals whether the job would take the fractions, and gets only their whole parts
   */
  private void requireNoDecimalCommas(Layout chosen, Cells cells, boolean dropsDecimals)
      throws IOException {
    if (chosen.separator() != ',' || chosen.titles().size() < 2 || lineOf(chosen).isQuoted(0)) {
      return;
    }
    if (!hasRow(chosen, DecimalCommas::hasPartingComma)
        && hasRow(chosen, DecimalCommas::isOneFraction)
        && (DecimalCommas.isOneTitle(chosen.titles(), cells)
            || (dropsDecimals && DecimalCommas.mayBeOneTitle(chosen.titles()))
            || (cells != Cells.PLAIN && hasRowsOfFractions(chosen)))) {
      throw ambiguous(
          chosen,
          new Layout(';', chosen.headerLine(), List.of(String.join(",", chosen.titles()))),
          "If the commas part columns, put each title in quotes, or save it with tabs or semicolons. If they are decimal, write points");
    }
  }

  /** A second column would be in every row, and its zeros would pad it to one length. */
  private boolean hasRowsOfFractions(Layout chosen) throws IOException {
    return hasRow(chosen, row -> row.cells().size() == 1 && row.width() == 1)
        || (hasRow(chosen, row -> DecimalCommas.decimalsOf(row).length() == 1)
            && hasRow(chosen, row -> DecimalCommas.decimalsOf(row).matches("0\\d+")));
  }

  private Fit fit(Layout layout) throws IOException {
    int width = layout.titles().size();
    long rows = 0;
    long split = 0;
    long full = 0;
    try (Stream<CsvLine> lines = CsvLine.read(text.open(), layout.separator())) {
      for (Iterator<CsvLine> below =
              lines.filter(line -> line.number() > layout.headerLine()).iterator();
          below.hasNext();
          rows++) {
        CsvLine line = below.next();
        if (line.width() > width) {
          return Fit.NONE;
        }
        split += line.cells().size() > 1 ? 1 : 0;
        full += line.cells().size() >= width ? 1 : 0;
      }
    } catch (CsvParseException e) {
      return Fit.NONE;
    }
    return rows == 0
        ? Fit.NONE
        : full == rows ? Fit.FULL : 2 * split >= rows ? Fit.RAGGED : Fit.SPARSE;
  }

  private Problem ambiguous(Layout one, Layout other) {
    return ambiguous(
        one,
        other,
        one.headerLine() == other.headerLine()
            ? "Take the separators out of its titles"
            : "If the first is a title, delete it. If it is the header, put quotes around just those of its titles that are read, and none around those words in the second");
  }

  private Problem ambiguous(Layout one, Layout other, String advice) {
    return Problem.usage(
        "%s can be read in two ways: %s, or %s. %s"
            .formatted(file, inWords(one), inWords(other), advice));
  }

  private static String inWords(Layout layout) {
    return "with %s and the header \"%s\" in line %d"
        .formatted(
            SEPARATOR_NAMES.get(SEPARATORS.indexOf(layout.separator())),
            Titles.clip(String.join("\" \"", layout.titles()), MAX_ECHOED_CHARS),
            layout.headerLine());
  }
}
