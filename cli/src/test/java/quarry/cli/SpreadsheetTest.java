package quarry.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpreadsheetTest {
  private static final Path FILE = Path.of("t.csv");
  private static final List<String> TITLES =
      List.of("id", "Patient", "weight, kg", "a;b", "2024", "x y");
  private static final List<String> CELLS =
      List.of(
          "",
          " ",
          "\t",
          "1",
          "2,5",
          "0.75",
          "a, b",
          "x;y",
          "say \"hi\"",
          "two\nlines",
          " é ",
          "plain");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Dose, mg;Patient/2,5;a/0,75;b | commas | semicolons",
        "Dose, mg\tPatient/2,5\ta/0,75 | commas | tabs",
        "Dose, mg/2,5/3 | commas | one title",
        "Dose, mg/2,5/1.250,5 | commas | one title",
        "Dose, mg/2,5 /3,75 | commas | one title",
        "dose,count,/dose,3,check this/run,2, | line 1 | line 2",
        "dose,count,/the,5,/dose,3,check this/run,2, | line 1 | line 3",
        "dose/a/dose/b;c | line 1 | line 3",
        "dose,n/a,1/dose,2/b,3 | line 1 | line 3",
        "dose/hello/some,dose/more,stuff | line 1 | line 3",
        "Dose,March run/Operator,Kim/Dose,note/Ann,x | line 1 | line 3",
        "Dose,batch 7/id,dose/1,hello | line 1 | line 2",
        "Dose,batch 7/dose,id/hello,1 | line 1 | line 2",
        "Dose, by patient/dose;patient/2,5;a | line 1 | line 2"
      })
  void twoReadingsAreBothNamed(String lines, String one, String other) {
    assertThatThrownBy(() -> doses(lines.replace('/', '\n')))
        .hasMessageContainingAll("two ways", one, other);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "dose;note, long/2,5;a/0,75;b | 2,5/0,75",
        "dose/a/b;c/dose | a/b;c/dose",
        "dose/2,5/3/1.250,5 | 2,5/3/1.250,5",
        "Dose/id,dose/1,a | a",
        "id;dose/1;half, dose/2;x | half, dose/x",
        "dose,\tid/1,\t2 | 1",
        "dose, id/1, 2 | 1"
      })
  void aTableWithOneReadingIsRead(String lines, String expected) throws IOException {
    assertThat(doses(lines.replace('/', '\n'))).containsExactly(expected.split("/", -1));
  }

  @Test
  void anyTableIsReadAsItWasWrittenOrRefused() throws IOException {
    int refused = 0;
    for (int seed = 0; seed < 3000; seed++) {
      Random random = new Random(seed * 7919L);
      String separator = pick(List.of(",", ";", "\t"), random);
      String end = pick(List.of("\n", "\r\n"), random);
      int width = 2 + random.nextInt(3);
      int column = random.nextInt(width);
      List<String> header =
          new ArrayList<>(Stream.generate(() -> pick(TITLES, random)).limit(width).toList());
      header.set(column, "dose");
      boolean hasTitle = random.nextInt(4) == 0;
      StringBuilder text = new StringBuilder();
      if (hasTitle) {
        text.append(
                line(
                    List.of(pick(List.of("Dose", "Dose, daily", "Trial"), random), "7"), separator))
            .append(end);
      }
      text.append(line(header, separator)).append(end);
      List<List<String>> rows = new ArrayList<>();
      for (int left = 1 + random.nextInt(5); left > 0; left--) {
        List<String> row =
            new ArrayList<>(Stream.generate(() -> pick(CELLS, random)).limit(width).toList());
        row.set((column + 1) % width, "r" + left);
        rows.add(row);
        text.append(line(row, separator)).append(end.repeat(1 + random.nextInt(2)));
      }
      try {
        assertThat(doses(text.toString()))
            .as(text::toString)
            .isEqualTo(rows.stream().map(it -> it.get(column)).toList());
        if (!hasTitle) {
          assertThat(search(text.toString()).firstRow().titles())
              .as(text::toString)
              .isEqualTo(header);
        }
      } catch (Problem refusal) {
        assertThat(refusal).as(text::toString).hasMessageContaining("two ways");
        refused++;
      }
    }
    assertThat(refused).isLessThan(450);
  }

  private static String pick(List<String> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Quotes only what needs it, as spreadsheets do. */
  private static String line(List<String> cells, String separator) {
    return cells.stream()
        .map(it ->
            it.contains(separator) || it.contains("\"") || it.contains("\n")
                ? '"' + it.replace("\"", "\"\"") + '"'
                : it)
        .collect(Collectors.joining(separator));
  }

  private static HeaderSearch search(String text) throws IOException {
    return new HeaderSearch(FILE, () -> new StringReader(text), new TableOptions());
  }

  private static List<String> doses(String text) throws IOException {
    Spreadsheet.Layout layout =
        search(text)
            .naming(
                List.of("dose"),
                titles ->
                    titles.stream().anyMatch(it -> it.strip().equalsIgnoreCase("dose")) ? 1 : 0);
    int column =
        layout.titles().stream()
            .map(it -> it.strip().equalsIgnoreCase("dose"))
            .toList()
            .indexOf(true);
    try (Stream<Spreadsheet.Row> rows = layout.rows(FILE, new StringReader(text))) {
      return rows.map(row -> row.cell(column)).toList();
    }
  }
}
