package quarry.cli;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import quarry.peer.keys.PrivateFiles;

/**
 * A table as spreadsheets save it: with commas, semicolons or tabs, and perhaps with titles above
 * its header and with empty rows. Cells are text, without the spaces around them.
 *
 * @param header in lower case, with "_" for spaces and hyphens
 */
public record Spreadsheet(List<String> header, List<Row> rows) {
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t');
  private static final int MAX_TITLE_ROWS = 20;
  private static final String LAST_LINE = "\0the table's end";
  private static final Pattern OUTER_SPACES = Pattern.compile("^[\\h\\v]+|[\\h\\v]+$");

  /** A row that is not empty. It may have fewer or more cells than the header. */
  public record Row(long line, List<String> cells) {
    /** Empty if the row or the table has no such column. */
    public String cell(int column) {
      return column >= 0 && column < cells.size() ? cells.get(column) : "";
    }
  }

  /** Gives a table's text from its start. */
  public interface Text {
    Reader open() throws IOException;
  }

  /** What it takes to read a table of any size. Its titles and cells keep their spaces. */
  public record Layout(char separator, long headerLine, List<String> titles) {
    /** The rows below the header. Close the stream. */
    public Stream<Row> rows(Path file, Reader text) {
      return records(new WithLastLine(text), separator)
          .takeWhile(row -> !isLastLine(file, row))
          .map(row -> decoded(file, row))
          .filter(row -> row.line() > headerLine);
    }
  }

  /** The header is the first row with a cell that names this column. */
  public static Spreadsheet read(Path file, String column) throws IOException {
    String text = PrivateFiles.read(file);
    Layout layout =
        layoutOf(
            file,
            () -> new StringReader(text),
            column,
            title -> key(trimmed(title)).equals(column));
    try (Stream<Row> rows = layout.rows(file, new StringReader(text))) {
      return new Spreadsheet(
          layout.titles().stream().map(title -> key(trimmed(title))).toList(),
          rows.map(row ->
                  new Row(row.line(), row.cells().stream().map(Spreadsheet::trimmed).toList()))
              .toList());
    } catch (CsvParseException e) {
      throw badQuotes(file, column, e);
    }
  }

  /**
   * The header is the first row with a cell that passes the test, which {@code column} puts in
   * words.
   */
  public static Layout layoutOf(Path file, Text text, String column, Predicate<String> isColumn)
      throws IOException {
    Problem trouble =
        Problem.usage(
            "%s needs a header with a column \"%s\", between commas, semicolons or tabs"
                .formatted(file, column));
    for (char separator : SEPARATORS) {
      try (Stream<Row> rows = records(text.open(), separator)) {
        for (Row row : rows.limit(MAX_TITLE_ROWS + 1).toList()) {
          if (decoded(file, row).cells().stream().anyMatch(isColumn)) {
            return new Layout(separator, row.line(), row.cells());
          }
        }
      } catch (CsvParseException e) {
        // Quotes that are out of place for one separator may be right for the next.
        trouble = badQuotes(file, column, e);
      }
    }
    throw trouble;
  }

  /**
   * For a table whose columns may have any names. The header is its first row, and the separator is
   * the one that occurs most often there, outside quotes.
   */
  public static Layout layoutOf(Path file, Text text) throws IOException {
    String first;
    try (BufferedReader lines = new BufferedReader(text.open())) {
      first = lines.lines().filter(it -> !it.isBlank()).findFirst().orElse("");
    }
    String bare = first.replaceAll("\"[^\"]*+\"?", "");
    char separator =
        Collections.max(
            SEPARATORS, Comparator.comparingLong(it -> bare.chars().filter(c -> c == it).count()));
    try (Stream<Row> rows = records(text.open(), separator)) {
      Row header = rows.findFirst().orElseThrow(() -> Problem.usage(file + " is empty"));
      return new Layout(separator, header.line(), decoded(file, header).cells());
    } catch (CsvParseException e) {
      throw Problem.usage("%s has bad quotes in its header (%s)".formatted(file, e.getMessage()));
    }
  }

  private static boolean isLastLine(Path file, Row row) {
    if (row.cells().getLast().endsWith("\n" + LAST_LINE)) {
      throw Problem.usage(
          "%s has a quote that is never closed, in row %d".formatted(file, row.line()));
    }
    return row.cells().equals(List.of(LAST_LINE));
  }

  /** The parser lets an open quote swallow all later rows. It then swallows this line too. */
  private static final class WithLastLine extends Reader {
    private final Reader text;
    private final Reader last = new StringReader("\n" + LAST_LINE);

    WithLastLine(Reader text) {
      this.text = text;
    }

    @Override
    public int read(char[] chars, int from, int length) throws IOException {
      int count = text.read(chars, from, length);
      return count >= 0 ? count : last.read(chars, from, length);
    }

    @Override
    public void close() throws IOException {
      text.close();
    }
  }

  private static Problem badQuotes(Path file, String column, CsvParseException cause) {
    return Problem.usage(
        "%s is not a CSV table with a column \"%s\": check its quotes (%s)"
            .formatted(file, column, cause.getMessage()));
  }

  private static Row decoded(Path file, Row row) {
    if (row.cells().stream().anyMatch(cell -> cell.indexOf('\uFFFD') >= 0)) {
      throw Problem.usage(
          "%s is not UTF-8 text at line %d: save it as \"CSV UTF-8\"".formatted(file, row.line()));
    }
    return row;
  }

  private static Stream<Row> records(Reader text, char separator) {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .allowExtraFields(true)
        .allowMissingFields(true)
        .trimWhitespacesAroundQuotes(true)
        .ofCsvRecord(text)
        .stream()
        .map(record -> new Row(record.getStartingLineNumber(), withoutEmptyEnd(record.getFields())))
        .filter(row -> !row.cells().isEmpty());
  }

  private static List<String> withoutEmptyEnd(List<String> cells) {
    int count = cells.size();
    while (count > 0 && trimmed(cells.get(count - 1)).isEmpty()) {
      count--;
    }
    return cells.subList(0, count);
  }

  private static String trimmed(String cell) {
    return OUTER_SPACES.matcher(cell).replaceAll("");
  }

  private static String key(String title) {
    return title.toLowerCase(Locale.ROOT).replaceAll("[\\h-]+", "_");
  }
}
