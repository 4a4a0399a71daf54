package quarry.cli;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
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

  /** A row that is not empty. It may have fewer or more cells than the header. */
  public record Row(long line, List<String> cells) {
    /** Empty if the row or the table has no such column. */
    public String cell(int column) {
      return column >= 0 && column < cells.size() ? cells.get(column) : "";
    }
  }

  /** The header is the first row with a cell that names this column. */
  public static Spreadsheet read(Path file, String column) throws IOException {
    String text = PrivateFiles.read(file);
    int undecoded = text.indexOf('\uFFFD');
    if (undecoded >= 0) {
      long line = text.substring(0, undecoded + 1).lines().count();
      throw Problem.usage(
          "%s is not UTF-8 text at line %d: save it as \"CSV UTF-8\"".formatted(file, line));
    }
    String trouble =
        "%s needs a header with a column \"%s\", between commas, semicolons or tabs"
            .formatted(file, column);
    for (char separator : SEPARATORS) {
      try {
        List<Row> top = rows(text, separator, MAX_TITLE_ROWS + 1);
        for (int at = 0; at < top.size(); at++) {
          List<String> header = top.get(at).cells().stream().map(Spreadsheet::key).toList();
          if (header.contains(column)) {
            List<Row> all = rows(text, separator, Long.MAX_VALUE);
            return new Spreadsheet(header, all.subList(at + 1, all.size()));
          }
        }
      } catch (CsvParseException e) {
        // Quotes that are out of place for one separator may be right for the next.
        trouble =
            "%s is not a CSV table with a column \"%s\": check its quotes (%s)"
                .formatted(file, column, e.getMessage());
      }
    }
    throw Problem.usage(trouble);
  }

  private static List<Row> rows(String text, char separator, long limit) throws IOException {
    try (CsvReader<CsvRecord> reader =
        CsvReader.builder()
            .fieldSeparator(separator)
            .allowExtraFields(true)
            .allowMissingFields(true)
            .trimWhitespacesAroundQuotes(true)
            .ofCsvRecord(text)) {
      return reader.stream()
          .map(record -> new Row(record.getStartingLineNumber(), trimmed(record.getFields())))
          .filter(row -> !row.cells().isEmpty())
          .limit(limit)
          .toList();
    }
  }

  private static List<String> trimmed(List<String> fields) {
    List<String> cells = new ArrayList<>();
    fields.forEach(field -> cells.add(field.replaceAll("^[\\h\\v]+|[\\h\\v]+$", "")));
    while (!cells.isEmpty() && cells.getLast().isEmpty()) {
      cells.removeLast();
    }
    return cells;
  }

  private static String key(String title) {
    return title.toLowerCase(Locale.ROOT).replaceAll("[\\h-]+", "_");
  }
}
