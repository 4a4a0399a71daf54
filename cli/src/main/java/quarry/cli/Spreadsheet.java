package quarry.cli;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import quarry.peer.keys.PrivateFiles;
import quarry.runtime.codec.Titles;

/**
 * A table as spreadsheets save it: with commas, semicolons or tabs, and perhaps with titles above
 * its header and with empty rows. Cells are text, without the spaces around them.
 *
 * @param header in lower case, with "_" for spaces and hyphens
 */
public record Spreadsheet(List<String> header, List<Row> rows) {

  private static final String LAST_LINE = "\0\1\0";
  private static final int MAX_ECHOED_CHARS = 100;

  /**
   * A row that is not empty. It may have fewer or more cells than the header.
   *
   * @param quoted the cells that were in quotes
   */
  public record Row(long line, List<String> cells, BitSet quoted) {
    /** Empty if the row or the table has no such column. */
    public String cell(int column) {
      return column >= 0 && column < cells.size() ? cells.get(column) : "";
    }
  }

  /** Gives a table's text from its start. */
  public interface Text {
    Reader open() throws IOException;
  }

  /**
   * What it takes to read a table of any size. Its titles and cells keep their spaces.
   *
   * @param titles up to the last that is not blank
   * @param fields how many the header's line has, with the blank ones
   */
  public record Layout(char separator, long headerLine, List<String> titles, int fields) {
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
                      .subList(0, Math.clamp(titles.size(), line.width(), line.cells().size())),
                  line.quoted()));
    }

    public String inWords() {
      String between =
          switch (separator) {
            case ',' -> "commas";
            case ';' -> "semicolons";
            case '\t' -> "tabs";
            case ' ' -> "spaces";
            default -> "'" + separator + "'";
          };
      return "with %s\"%s\" in line %d"
          .formatted(
              fields == 1 ? "the one title " : between + " and the titles ",
              Titles.clip(String.join("\" \"", titles), MAX_ECHOED_CHARS),
              headerLine);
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

  /** The header is the row that names the first of these columns, and most of the others. */
  public static Spreadsheet read(Path file, List<String> columns, TableOptions options)
      throws IOException {
    String text = PrivateFiles.read(file);
    HeaderSearch.Columns wanted =
        titles -> {
          List<String> keys = titles.stream().map(Spreadsheet::key).toList();
          return keys.contains(columns.getFirst())
              ? columns.stream().filter(keys::contains).count()
              : 0;
        };
    try {
      Layout layout =
          new HeaderSearch(file, () -> new StringReader(text), options)
              .naming(columns.subList(0, 1), wanted);
      try (Stream<Row> rows = layout.rows(file, new StringReader(text))) {
        return new Spreadsheet(
            layout.titles().stream().map(Spreadsheet::key).toList(),
            rows.map(row ->
                    new Row(
                        row.line(),
                        row.cells().stream().map(CsvLine::trimmed).toList(),
                        row.quoted()))
                .filter(row -> !row.cells().stream().allMatch(String::isEmpty))
                .toList());
      }
    } catch (CsvParseException e) {
      throw badQuotes(file, e);
    }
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

  public static Problem badQuotes(Path file, CsvParseException cause) {
    return Problem.usage(
        "%s is not a CSV table: check its quotes (%s). R's write.table needs qmethod=\"double\""
            .formatted(file, cause.getMessage()));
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
