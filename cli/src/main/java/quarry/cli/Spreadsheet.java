package quarry.cli;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import quarry.peer.keys.PrivateFiles;

/**
 * A table as spreadsheets save it: with commas, semicolons or tabs, and perhaps with titles above
 * its header and with empty rows. Cells are text, without the spaces around them.
 *
 * @param header in lower case, with "_" for spaces and hyphens
 */
public record Spreadsheet(List<String> header, List<Row> rows) {

  private static final String LAST_LINE = "\0the table's end";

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

  /** What the cells under a title are read as. */
  public enum Cells {
    UNREAD,
    /** Anything fits, even a title. */
    TEXT,
    /** Fractions or lists, which "2,5" may fit. */
    WITH_COMMAS,
    /** Whole numbers, booleans or enums. */
    PLAIN
  }

  /** What it takes to read a table of any size. Its titles and cells keep their spaces. */
  public record Layout(char separator, long headerLine, List<String> titles) {
    /** The rows below the header, and among them blank ones that have quotes. Close the stream. */
    public Stream<Row> rows(Path file, Reader text) {
      return CsvLine.read(new WithLastLine(text), separator)
          .takeWhile(line -> !isLastLine(file, line))
          .map(line -> decoded(file, line))
          .filter(line -> line.number() > headerLine)
          .map(line ->
              new Row(
                  line.number(),
                  line.cells()
                      .subList(0, Math.clamp(titles.size(), line.width(), line.cells().size()))));
    }

    /** In a single column of text, a line of spaces may be a cell or an empty row. */
    public void requireNoLineOfSpaces(Path file, Reader text) {
      try (Stream<CsvLine> lines = CsvLine.readAll(text, separator)) {
        lines
            .filter(line -> line.number() > headerLine && !line.hasQuotes() && line.width() == 0)
            .filter(line -> !line.cells().getFirst().isEmpty())
            .findFirst()
            .ifPresent(line -> {
              throw Problem.usage(
                  "%s has only spaces in line %d. If they are a cell, put them in quotes. If not, delete them"
                      .formatted(file, line.number()));
            });
      }
    }
  }

  /** The header is the row with a cell that names this column. */
  public static Spreadsheet read(Path file, String column) throws IOException {
    String text = PrivateFiles.read(file);
    Layout layout =
        layoutOf(file, () -> new StringReader(text), column, title -> key(title).equals(column));
    try (Stream<Row> rows = layout.rows(file, new StringReader(text))) {
      return new Spreadsheet(
          layout.titles().stream().map(Spreadsheet::key).toList(),
          rows.map(row -> new Row(row.line(), row.cells().stream().map(CsvLine::trimmed).toList()))
              .filter(row -> !row.cells().stream().allMatch(String::isEmpty))
              .toList());
    } catch (CsvParseException e) {
      throw badQuotes(file, column, e);
    }
  }

  /**
   * The header is the row with the most cells that pass the test, which {@code column} puts in
   * words.
   */
  public static Layout layoutOf(Path file, Text text, String column, Predicate<String> isColumn)
      throws IOException {
    return new TableReadings(file, text)
        .naming(column, it -> isColumn.test(it) ? Cells.TEXT : Cells.UNREAD, true);
  }

  /** For a table whose columns may have any names. The header is its first row. */
  public static Layout layoutOf(Path file, Text text) throws IOException {
    return new TableReadings(file, text).unnamed();
  }

  /** The header is the row with the most titles whose cells are read. */
  public static Layout typedLayoutOf(
      Path file, Text text, String column, Function<String, Cells> cellsUnder) throws IOException {
    return new TableReadings(file, text).naming(column, cellsUnder, false);
  }

  private static boolean isLastLine(Path file, CsvLine row) {
    if (row.cells().getLast().endsWith("\n" + LAST_LINE)) {
      throw Problem.usage(
          "%s has a quote that is never closed, in row %d".formatted(file, row.number()));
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

  static Problem badQuotes(Path file, String column, CsvParseException cause) {
    return Problem.usage(
        "%s is not a CSV table with a column \"%s\": check its quotes (%s)"
            .formatted(file, column, cause.getMessage()));
  }

  static CsvLine decoded(Path file, CsvLine row) {
    if (row.cells().stream().anyMatch(cell -> cell.indexOf('\uFFFD') >= 0)) {
      throw Problem.usage(
          "%s is not UTF-8 text at line %d: save it as \"CSV UTF-8\""
              .formatted(file, row.number()));
    }
    return row;
  }

  static String key(String title) {
    return CsvLine.trimmed(title).toLowerCase(Locale.ROOT).replaceAll("[\\h-]+", "_");
  }
}
