package quarry.cli.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import quarry.cli.Problem;
import quarry.cli.TableOptions;
import quarry.runtime.sandbox.support.Parameter;

/**
 * The cells that a job gets from a table. A case has the job's components, or "module", then any
 * options, and the table with "/" between its lines.
 */
class SweepTableTest {
  private static final Map<String, Class<?>> TYPES =
      Map.of(
          "int", int.class,
          "double", double.class,
          "char", char.class,
          "String", String.class);

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          int n          | n,control/10,N/20,N/30,Y            | 10 N/20 N/30 Y
          int n          | n, seed/10,1/20,2                   | 10 1/20 2
          double x       | x, seed/0.5,1/1.5,2                 | 0.5 1/1.5 2
          double x, double y | x, y/1,2                        | 1 2
          double dose    | dose,weight/10,70                   | 10 70
          double dose    | Trial 7/By Kim, in March//id;Dose/1;2 | 1 2
          double dose    | Dose/id,dose/1,2                    | 1 2
          double é       | e\u0301/1                          | 1
          double x       | # Trial 7/# x,n/1.5e+00,nan         | 1.5e+00 nan
          int n          | #,n,# n/1,2,3                       | 1 2 3
          double t       | t,T/1,NA                            | 1 NA
          int n, int N   | n,N/1,2                             | 1 2
          int n, String N | n;N/1;2,5                          | 1 2,5
          String text    | id,text,kind/1,a.png,image/2,hi,text | 1 a.png image/2 hi text
          String word --header-line=1 | word/draft/word/apple  | draft/word/apple
          String word --header-line=3 | word/draft/word/apple  | apple
          String word --delimiter=tab | word/a,b               | a,b
          String word    | `\tword/0\thello`                  | 0 hello
          String word    | `word\t/hello\t`                   | hello
          int n          | "n" "note"/"1" 10 "a b"/"2" 20 ""   | `1 10 a b/2 20 `
          String word    | "word"/"1";"a"                      | 1 a
          int n          | "n"/"1" 10/"2" 20                   | 1 10/2 20
          int n          | "n"\t"k"/"a"\t10\t5              | a 10 5
          int n          | # n k/1.0e+00 nan                   | 1.0e+00 nan
          int n          | n/1/2/3/6                           | 1/2/3/6
          int n          | how,n/max,1/min,2/mean,4            | max 1/min 2/mean 4
          int n --header-line=1 | a,n/x,1/y,2/Total,3          | x 1/y 2/Total 3
          module         | n,seed/10,1                         | 10 1
          module         | a;;/1;;                             | 1
          module         | ;;/a;b/1;2                          | 1 2
          module         | weight, kg;id;n/2,5;a;3             | 2.5 a 3
          module         | a,b/"2,5",1.234                     | 2,5 1.234
          module --header-line=2 | My runs/a;b/1;2             | 1 2
          module --header-line=1 | 2023,2024/1,2               | 1 2
          module --delimiter=;   | dose,oral/2,5               | 2.5
          """)
  void theHeaderIsTheOneRowThatNamesTheComponents(String job, String lines, String cells)
      throws IOException {
    assertThat(read(job, lines)).isEqualTo(cells);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          double x       | x/1.234/2.345                       | 1.234/2.345
          double x       | x/1.000/2.000/0.500                 | 1.000/2.000/0.500
          double x       | x;n/2.500;a/0.5;b                   | 2.500 a/0.5 b
          double x       | x/2,5/1.234/7                       | 2.5/1234/7
          double x       | x;n/1,234;a                         | 1.234 a
          double x       | x,n/"2,5",a/1.234,b                 | 2.5 a/1234 b
          double x       | x,n/"1,234.5",a/"1,200",b           | 1234.5 a/1200 b
          double x       | x;n/2,5;a/0.5;b                     | 2.5 a/0.5 b
          double x       | x;n/2,5;20.000/1;3,5                | 2.5 20000/1 3.5
          int x          | x;n/2;1,5/1;NA                      | 2 1.5/1 NA
          int x          | x;n/2;1,5/1;a                       | 2 1,5/1 a
          int x          | x;n/2;6,250                         | 2 6,250
          int x          | x;n/1,372,844;a/117,540;b           | 1372844 a/117540 b
          int x          | x,pair/2,"1,5"                      | 2 1,5
          double x       | x;id/2,5;"10.100"/1;"3,4"           | 2.5 10.100/1 3,4
          double x       | x;ip/2,5;192.168.100.200            | 2.5 192.168.100.200
          double x, int n | id;x;n/1.1;2,5;20.000              | 1.1 2.5 20000
          double x       | x;pair/0.5;1,2/1.234;3,4            | 0.5 1,2/1.234 3,4
          double x, int n | x;n/2,5;20.000/1e-3;1.000.000      | 2.5 20000/1e-3 1000000
          double x, int n | x\tn/-2,5E-3\t20.000             | -2.5E-3 20000
          double x, int n | x;n/-1\u202f234,5;20\u00a0000     | -1234.5 20000
          module         | a;b/1\u00a0234,567;1\u202f000     | 1234.567 1000
          double x, int[] n | x;n/0.5;2,5/1.234;1              | 0.5 2,5/1.234 1
          double x, String n | x;n/2,5;1.234                   | 2.5 1.234
          double[] x     | x,n/"2,5",a                         | 2,5 a
          module         | a;b/2,5;1.234/x;1.2.3               | 2.5 1234/x 1.2.3
          double x --decimal=,   | x/1.234/2.345               | 1234/2345
          int x --decimal=.      | x,n/"1,200",a               | 1200 a
          double[] x --decimal=. | x;n/2,5;a                   | 2,5 a
          module         | a;b/"1.5";2,5/"x";1.234             | 1.5 2.5/x 1234
          module --decimal=,     | a;b;c/"1.100";"2,5";1       | 1.100 2.5 1
          module --decimal=.     | a;b/2,5;1.234               | 2,5 1.234
          module --decimal=,     | a\tb/2,5\t1               | 2.5 1
          """)
  void onlyTheNumbersThatTheJobReadsSettleTheDecimalMark(String job, String lines, String cells)
      throws IOException {
    assertThat(read(job, lines)).isEqualTo(cells);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          String a       | a,value,error/'-ve,1,/''=b,,bad/'c,2, | -ve/'=b/'c
          String a       | a;value;error;again/'-ve;1;;yes     | -ve yes
          int value      | a,value,error/'-ve,1,               | `-ve 1 `
          int a          | a,value,error/1,2.5,0.1             | 1 2.5 0.1
          module         | a,value,error/1,2.5,0.1             | 1 2.5 0.1
          int n          | n,note/1,'-ve                       | 1 '-ve
          String a --apostrophes=drop | a/'-ve                 | -ve
          String a --apostrophes=keep | a,value,error/'-ve,1,  | '-ve
          """)
  void aSweepsOutputGivesTheCellsThatMadeIt(String job, String lines, String cells)
      throws IOException {
    assertThat(read(job, lines)).isEqualTo(cells);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          String word    | word/draft/word/apple               | in line 1, or with the one title "word" in line 3
          String word    | Word/by Kim/Word/apple              | --header-line
          String word    | word,kind/the,article/word,noun/go,verb | two ways
          String word    | Word,March/word,kind/apple,noun     | two ways
          String word    | word,rare/kind,word/noun,apple      | two ways
          String x       | sorted by,x/operator,Kim/x,operator/A,Kim | two ways
          String x       | X,March run//X,note/Ann,a           | two ways
          String x       | Absorbance by,X/x,450/A,17          | two ways
          int x          | X,trial/2024,x/1,2                  | two ways
          int x          | x/1/2/x/3                           | two ways
          String a, String b | a,b/1,2/a,b                     | repeats the header
          double dose    | Dose, mg;Patient/2,5;a              | --delimiter
          double dose    | Dose, mg/2,5                        | the one title "Dose, mg"
          int n          | a,b/1,2                             | "n", and has none. It begins with commas and the titles "a" "b"
          int n --header-line=9 | n/1                          | no row there
          module         | 1,2/3,4                             | begins with numbers
          module         | a\tb/2,5\t1                       | may be 2.5 or the list 2, 5
          module         | a;b/"3,4";2,5                       | may be 3.4 or the list 3, 4
          double id      | id,n,value,error/1.101,1,1,/1.100,2,1, | 1.100 may be
          char x         | x/a/ /b                             | only spaces in line 3
          double x       | x,n/"1,200",a                       | may be 1200 or 1.200
          double x       | x/1,000/2,000                       | --decimal
          double x       | x;n/2,5;a/0.5;b/1.234;c             | row 4: 1.234 may be 1.234 or 1234
          double x       | x\ty/1.234\t2,5                   | may be 1.234 or 1234
          int n          | n;k/20.000;3                        | may be 20.000 or 20000
          double[] x     | x;note/1.234,5;a                    | may be the list 1234.5 or 1.234, 5
          double x       | x/1.000/2.000/500                   | 1.000 may be 1.000 or 1000
          double x       | x;n/2.534;a                         | 2.534 may be 2.534 or 2534
          double x       | x,pair/1.234,"1,2"                  | 1.234 may be
          double x       | id,x/1.1,"1,333"                    | 1,333 may be 1333 or 1.333
          double x       | id\tx/1.1\t1,333                  | 1,333 may be
          double x       | id;x/1.1;1,333                      | 1,333 may be
          double x, int[] n | x;n/1.234;2,5                    | 1.234 may be
          int n          | n;k/20,000;3                        | may be 20000 or 20.000
          int n          | n\tk/20.000\t3                    | may be 20.000 or 20000
          int n          | n;k/3;1.234                         | 1.234 may be
          int[] n        | n,k/20.000,3                        | may be 20.000 or 20000
          double[] x     | x;k/1.234;3                         | may be 1.234 or 1234
          double x, int n | x,n,value,error/2.5,20.000,1,      | 20.000 may be
          double x, double y | x,y,value,error/1.333,"2,5",1,  | 1.333 may be
          double x       | x,/10,5/20,7                        | more cells than the header
          int n          | "n","k","note"/"1",10,5,""          | the row's name
          int n          | n,k,note/1,10,5,                    | the row's name
          String word    | word/1\ta/2\tb                    | the row's name
          double x       | x/1,10/2,20                         | the row's name
          int n          | n,k/2,5,1000                        | more cells than the header
          int n          | a,n/x,1/y,2/Total,3                 | row 4: it may be the total
          double x       | a,x/p,0.333/q,0.333/,0.6666         | row 4: it may be the total
          module         | a,b/1,10/2,10/4,10/7,30             | row 5: it may be the total
          String a       | a/'-ve                              | --apostrophes
          double x       | n,x/1,2.5/2,                        | row 3: x has no number. For a missing one, write NaN
          double x       | n;x/1;NA                            | row 2: x has no number. For a missing one, write NaN
          """)
  void twoReadingsOrNoneAreRefused(String job, String lines, String why) {
    assertThatThrownBy(() -> read(job, lines))
        .isInstanceOf(Problem.class)
        .hasMessageContaining(why);
  }

  @Test
  void aQuotedLabelReachesAModuleAsItIs() throws IOException {
    assertThat(read("module", "\"lot\";\"x\"/\"1.100\";0,5")).isEqualTo("1.100 0.5");
  }

  @Test
  void anEmptyCellMakesNoLabelsWhereAllOthersAreQuoted() throws IOException {
    assertThat(read("module", "a;b;c/\"1.100\";;\"x\"/\"3.300\";\"0,5\";\"y\""))
        .isEqualTo("1100  x/3300 0.5 y");
  }

  @Test
  void anUnreadColumnAloneRefusesNoTable() throws IOException {
    assertThat(read("int n", "id;n/1.100;10/1.200;20")).isEqualTo("1.100 10/1.200 20");
  }

  @Test
  @ExpectedToFail(value = "its quotes are blamed", withExceptions = Problem.class)
  void aTableOfRNeedsNoRowNames() throws IOException {
    assertThat(read("int n", "\"k\" \"n\"/1.5 10/2.5 20")).isEqualTo("1.5 10/2.5 20");
  }

  @Test
  @ExpectedToFail(value = "the subtotals are added too", withExceptions = AssertionError.class)
  void aTotalBelowSubtotalsIsRefused() {
    assertThatThrownBy(() -> read("int n", "a,n/p,1/q,2/Subtotal,3/r,4/s,5/Subtotal,9/Total,12"))
        .isInstanceOf(Problem.class);
  }

  private String read(String job, String lines) throws IOException {
    List<String> parts = List.of(job.split(" (?=--)", -1));
    List<Parameter> components = new ArrayList<>();
    if (!parts.getFirst().equals("module")) {
      for (String component : parts.getFirst().split(", ", -1)) {
        String[] words = component.split(" ", -1);
        Class<?> type = Objects.requireNonNull(TYPES.get(words[0].replace("[]", "")));
        components.add(Parameter.of(words[1], type, words[0].endsWith("[]")));
      }
    }
    TableOptions layout = new TableOptions();
    CellOptions cells = new CellOptions();
    new CommandLine(CommandSpec.create())
        .addMixin("layout", layout)
        .addMixin("cells", cells)
        .parseArgs(parts.stream().skip(1).toArray(String[]::new));
    Path file = Files.writeString(folder.resolve("t.csv"), lines.replace('/', '\n'));
    List<String> rows = new ArrayList<>();
    try (SweepTable table = new SweepTable(file, folder.resolve("copy"), layout, cells)) {
      table
          .open(components)
          .rows()
          .forEachRemaining(row -> rows.add(String.join(" ", row.cells())));
    }
    return String.join("/", rows);
  }
}
