package quarry.cli;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.io.Reader;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One record of a table under some separator, with all its cells as they were written.
 *
 * @param quoted the cells that were in quotes
 */
record CsvLine(long number, List<String> cells, BitSet quoted) {
  private static final Pattern OUTER_SPACES = Pattern.compile("^[\\h\\v]+|[\\h\\v]+$");
  private static final Pattern BLANK = Pattern.compile("[\\h\\v]*+");

  /** Leaves out those that are blank and have no quotes. Close the stream. */
  static Stream<CsvLine> read(Reader text, char separator) {
    return readAll(text, separator).filter(line -> line.hasQuotes() || line.width() > 0);
  }

  static Stream<CsvLine> readAll(Reader text, char separator) {
    var quotes =
        new FieldModifier() {
          BitSet cells = new BitSet();

          @Override
          public String modify(long line, int index, boolean isQuoted, String cell) {
            cells.set(index, isQuoted);
            return cell;
          }

          BitSet take() {
            BitSet taken = cells;
            cells = new BitSet();
            return taken;
          }
        };
    return CsvReader.builder()
        .fieldSeparator(separator)
        .allowExtraFields(true)
        .allowMissingFields(true)
        .skipEmptyLines(false)
        .trimWhitespacesAroundQuotes(separator != ' ')
        .build(CsvRecordHandler.of(it -> it.fieldModifier(quotes)), text)
        .stream()
        .map(it -> new CsvLine(it.getStartingLineNumber(), it.getFields(), quotes.take()));
  }

  boolean hasQuotes() {
    return !quoted.isEmpty();
  }

  boolean beginsWithQuote() {
    return quoted.get(0);
  }

  static String trimmed(String cell) {
    return OUTER_SPACES.matcher(cell).replaceAll("");
  }

  /** Up to its last cell that is not blank. */
  int width() {
    int count = cells.size();
    while (count > 0 && BLANK.matcher(cells.get(count - 1)).matches()) {
      count--;
    }
    return count;
  }
}
