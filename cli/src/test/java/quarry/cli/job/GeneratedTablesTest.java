package quarry.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.cli.Problem;
import quarry.cli.TableOptions;
import quarry.peer.client.PartialResult;
import quarry.runtime.job.Sweep;
import quarry.runtime.sandbox.support.Parameter;

/**
 * Compares what a job gets from a random table with what was written, and then what the next job
 * gets from the output. {@code -Dtables.seed=N} begins with another seed.
 */
class GeneratedTablesTest {
  private static final int TABLES = 2000;

  @TempDir Path folder;
  private final Map<String, Integer> counts = new TreeMap<>();

  @Test
  void aTableAndItsOutputAreReadAsTheyWereWrittenOrRefused() throws Exception {
    long first = Long.getLong("tables.seed", 0);
    for (long seed = first; seed < first + TABLES; seed++) {
      check(new SavedTable(seed), "seed " + seed);
    }
    System.out.println(counts);
    assertThat(counts.get("default tables read")).isGreaterThan(TABLES * 45 / 100);
    assertThat(counts.get("other tables read")).isGreaterThan(TABLES * 30 / 100);
    assertThat(counts.get("outputs read")).isGreaterThan(TABLES * 70 / 100);
  }

  private void check(SavedTable saved, String seed) throws Exception {
    Path file = Files.writeString(folder.resolve("table.csv"), saved.text);
    Path output = folder.resolve("output.csv");
    String about = seed + ", for " + namesOf(saved.read) + ":\n" + saved.text;
    String kind = saved.isDefault ? "default tables" : "other tables";
    try (SweepTable table = tableOf(file)) {
      compare(table, saved.read, about);
      try (SweepOutput rows = new SweepOutput(output, table)) {
        for (int i = 0; i < saved.read.getFirst().cells().size(); i++) {
          rows.add(List.of(new PartialResult.Part(i, Map.of("value", 0.5))));
        }
      }
      counts.merge(kind + " read", 1, Integer::sum);
    } catch (Problem | CsvParseException refusal) {
      if (saved.isDefault) {
        assertThat(refusal).as(about).hasMessageMatching("(?s).*(may be|in two ways).*");
      }
      counts.merge(kind + " refused", 1, Integer::sum);
      return;
    }
    // A copied text that has the very bytes of a number becomes one.
    List<SavedTable.Data> next =
        saved.columns.stream()
            .filter(it -> saved.read.contains(it) || !it.isLikeNumbers())
            .toList();
    try (SweepTable table = tableOf(output)) {
      compare(table, next, about + "and its output:\n" + Files.readString(output));
      counts.merge("outputs read", 1, Integer::sum);
    } catch (Problem refusal) {
      assertThat(refusal).as(about).hasMessageContaining("may be");
      counts.merge("outputs refused", 1, Integer::sum);
    }
  }

  private SweepTable tableOf(Path file) throws IOException {
    return new SweepTable(file, folder.resolve("copy"), new TableOptions(), new CellOptions());
  }

  private static void compare(SweepTable file, List<SavedTable.Data> read, String about)
      throws IOException {
    Sweep.Table table = file.open(read.stream().map(SavedTable.Data::parameter).toList());
    List<Sweep.Row> rows = new ArrayList<>();
    table.rows().forEachRemaining(rows::add);
    for (SavedTable.Data column : read) {
      int at = table.columns().indexOf(column.parameter().name());
      assertThat(at).as(about).isNotNegative();
      List<String> cells = rows.stream().map(it -> it.cells().get(at)).toList();
      assertThat(cells.stream().map(it -> valueOf(it, column.parameter())))
          .as(about)
          .containsExactlyElementsOf(column.cells());
    }
  }

  /** A job's own parser refuses what is no number. */
  private static String valueOf(String cell, Parameter parameter) {
    try {
      return parameter.kind() == Parameter.Kind.TEXT
          ? cell
          : new BigDecimal(cell).stripTrailingZeros().toPlainString();
    } catch (NumberFormatException e) {
      throw Problem.usage(cell + " may be a number, but not as it is written");
    }
  }

  private static List<String> namesOf(List<SavedTable.Data> columns) {
    return columns.stream().map(it -> it.parameter().name()).toList();
  }
}
