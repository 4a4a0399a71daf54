package quarry.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import quarry.model.Hasher;

/** Compares a sweep's output with the one that it replaces, which its user may have edited. */
final class LostValues {
  private LostValues() {}

  /** Whether rows fail now that did not before, and the earlier has values that the next lacks. */
  static boolean between(Path earlier, Path next) throws IOException {
    try {
      return !hasAll(prints(earlier, true), prints(next, true))
          && !hasAll(prints(next, false), prints(earlier, false));
    } catch (CsvParseException e) {
      return true;
    }
  }

  private static boolean hasAll(long[] sorted, long[] sought) {
    return LongStream.of(sought).allMatch(it -> Arrays.binarySearch(sorted, it) >= 0);
  }

  /**
   * Of the rows that have failed, without their errors, or else of the whole rows that have not.
   */
  private static long[] prints(Path file, boolean ofFailed) throws IOException {
    var text = new InputStreamReader(Files.newInputStream(file), UTF_8);
    try (Stream<CsvRecord> records =
        CsvReader.builder()
            .allowExtraFields(true)
            .allowMissingFields(true)
            .ofCsvRecord(text)
            .stream()) {
      return records
          .skip(1)
          .map(CsvRecord::getFields)
          .filter(cells -> hasFailed(cells) == ofFailed)
          .mapToLong(cells -> printOf(ofFailed ? cells.subList(0, cells.size() - 1) : cells))
          .sorted()
          .toArray();
    }
  }

  private static boolean hasFailed(List<String> cells) {
    return cells.size() > 2 && cells.get(cells.size() - 2).isEmpty() && !cells.getLast().isEmpty();
  }

  private static long printOf(List<String> cells) {
    Hasher row = Hasher.of("output row 1");
    cells.forEach(cell -> row.add(cell.getBytes(UTF_8)));
    return row.hash().bytes().asReadOnlyByteBuffer().getLong();
  }
}
