package quarry.cli;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static quarry.cli.Shell.example;
import static quarry.cli.Shell.quarry;
import static quarry.cli.Shell.testJob;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.cli.grid.JavaProcess;
import quarry.peer.client.ExportedResult;
import tools.jackson.databind.JsonNode;

/** Sweeps and partial results, on three peer processes. */
@Timeout(240)
class SweepTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @TempDir static Path grid;
  @TempDir Path folder;

  @BeforeAll
  static void up() {
    quarry("grid", "up", "--peers", 3, "--slots", 2, "--dir", grid).expect(Exit.OK);
  }

  @AfterAll
  static void down() throws IOException {
    GridJudge.down(grid);
  }

  @Test
  void theManualsSweepWritesWhatItShows() throws IOException {
    String manual = Files.readString(Path.of(System.getProperty("quarry.root"), "docs/sweeps.md"));
    String[] shown = manual.split("```", -1)[1].split("(?m)^\\$ .*\n", -1);
    Files.writeString(table(), shown[1]);
    Shell shell = sweep(example("Logistic")).expect(Exit.FAILED);
    assertThat(shell.out()).isEqualTo(shown[2].replace("values.csv", values().toString()));
    assertThat(values()).hasContent(shown[3]);
    assertThat(folder.toFile().list()).containsOnly("settings.csv", "values.csv");
  }

  @Test
  void aFailedRowShowsItsLineAndAnyRowCanBeReplayed() throws IOException {
    Files.writeString(table(), "rate,steps\n" + "2,10\n".repeat(69) + "5,1000\n6,1000\n");
    Shell sweep = sweep(example("Logistic"), "--json").expect(Exit.FAILED);
    assertThat(sweep.err()).contains("failed is number 70", "--row 70");
    String id = sweep.json().get("id").asString();

    assertThat(ask("replay", id, "--row", 70).expect(Exit.FAILED).err())
        .contains("diverged", "Logistic.java:13", "rate=5.0");
    assertThat(ask("replay", id, "--row", 1).expect(Exit.OK).out())
        .isEqualToIgnoringNewLines("0.5");
    Path mended = folder.resolve("Logistic.java");
    String source = Files.readString(Path.of(example("Logistic").toString()));
    Files.writeString(mended, source.replaceFirst("throw .*;", "return Step.done(-rate);"));
    assertThat(ask("replay", id, "--row", 71, "--with", mended).expect(Exit.OK).out())
        .contains("-6.0");
    assertThat(ask("replay", id, "--row", 72).expect(Exit.USAGE).err()).contains("from 1 to 71");
    assertThat(ask("replay", id).expect(Exit.USAGE).err()).contains("give --row");
  }

  @ParameterizedTest
  @CsvSource({"2,false", "5,true"})
  void itsFilesAreKeptOnlyIfARowHasFailed(int rate, boolean fails) throws IOException {
    Files.writeString(table(), "rate,steps\n3,10\n" + rate + ",1000\n");
    Shell sweep = sweep(example("Logistic"), "--json").expect(fails ? Exit.FAILED : Exit.OK);
    Path export = folder.resolve("export.json");
    ask("result", sweep.json().get("id").asString(), "--export", export).expect(Exit.OK);

    assertThat(ExportedResult.verify(export).status().chain().keepsBlobs()).isEqualTo(fails);
  }

  @Test
  void aSpreadsheetsTableIsReadAndItsTextStaysText() throws IOException {
    Path job =
        Files.writeString(
            folder.resolve("Say.java"),
            """
            import quarry.api.*;
            public record Say(String text, double stepSize, String end) implements Task<String> {
              public Step<String> run() { return Step.done(text + stepSize + end); }
            }
            """);
    Files.writeString(
        table(),
        "Trial 7;;\r\nStep size;text;note\r\n-2,5;=1+;007\r\n;;\r\n1;\" é,\"\"\n\";@x\r\n",
        UTF_16);
    sweep(job, "--", "!").expect(Exit.OK);
    assertThat(values())
        .hasContent(
            """
            \uFEFFStep size,text,note,value,error
            -2.5,'=1+,007,'=1+-2.5!,
            1," é,""
            ",'@x," é,""
            1.0!",
            """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "rate,steps/1,2/x,3 | row 3: Logistic's parameter rate must be a number",
        "rate,steps/1,2/1 | row 3: Logistic's parameter steps",
        "rate,steps/1,2,3 | row 2: it has more cells",
        "rate/1 | no column for Logistic's steps",
        "rate,steps,rate/1,2,3 | two columns for rate",
        "rate,steps,note/1,2,\"a/3,4,b | never closed, in row 2",
        "rate;steps/2;20.000 | row 2: 20.000 may be",
        "a,b/1,2 | needs a header",
        "rate,steps | no rows"
      })
  void aBadTableIsRefusedAndNothingIsWritten(String lines, String why) throws IOException {
    Files.writeString(table(), lines.replace('/', '\n'));
    assertThat(sweep(example("Logistic")).expect(Exit.USAGE).err()).contains(why);
    assertThat(folder.toFile().list()).containsOnly("settings.csv");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a;b/2,5;1/3;4 | 2.5,1,[2.5,1,9],/3,4,[3,4,9],",
        "a\tb/x,y\t3/5\t6 | x,y,3,[x,y,3,9],/5,6,[5,6,9],",
        "a,b/3, | 3,,[3,,9],",
        "a,b/10,1/20,2 | 10,1,[10,1,9],/20,2,[20,2,9],",
        "a,b,value,error/1,2,3,/4,5,,x | 1,2,[1,2,9],/4,5,[4,5,9],"
      })
  void aModuleGetsEachRowAndEachCellInItsPlace(String lines, String expected) throws IOException {
    Files.writeString(table(), lines.replace('/', '\n'));
    sweep(moduleThatGivesItsArguments(), "--", 9).expect(Exit.OK);
    assertThat(String.join("/", Files.readAllLines(values())).replace("\"", ""))
        .isEqualTo("a,b,value,error/" + expected);
  }

  @Test
  void aTitleIsNotTakenForAModulesHeader() throws IOException {
    Files.writeString(table(), "My runs;\na;b\n1;2\n");
    assertThat(sweep(moduleThatGivesItsArguments()).expect(Exit.USAGE).err())
        .contains("row 2: it has more cells");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "String a, String b | \"<\" + a + b + \">\" | a,b/x,\" \"/y, /\"\",\"\"/, | x, ,<x >,/y, ,<y >,/,,<>,",
        "String a | a.length() | a/x/\"\"//\" \" | x,1,/,0,/ ,1,",
        "int a, int b | a + b | a,b/\"1\",\"2\"/\"\",\"\" | 1,2,3,",
        "double x | x | x/NaN/nan/-nan/Inf/-Inf/inf/-inf | NaN,NaN,/nan,NaN,/-nan,NaN,/Inf,Infinity,/-Inf,-Infinity,/inf,Infinity,/-inf,-Infinity,",
        "float x | x | x;n/1.234,5;a/2.000;b | 1234.5,a,1234.5,/2000,b,2000.0,",
        "int n | n | n/1//2 | 1,1,/2,2,",
        "String a | a.substring(0, 1) | a/😀 | 😀,\\uD83D,"
      })
  void noCellIsLostOnTheWayInOrOut(String components, String value, String lines, String expected)
      throws IOException {
    Files.writeString(table(), lines.replace('/', '\n'));
    sweep(job(components, "return Step.done(" + value + ");")).expect(Exit.OK);
    assertThat(Files.readAllLines(values()).stream().skip(1))
        .containsExactly(expected.split("/", -1));
  }

  @Test
  void aColumnOfRowNumbersIsNoArgumentOfAModule() throws IOException {
    Files.writeString(table(), ",n\n0,40\n1,60\n");
    assertThat(sweep(moduleThatGivesItsArguments()).expect(Exit.USAGE).err())
        .contains("column 1 has no title");
  }

  @Test
  void aListWithDecimalCommasIsRefused() throws IOException {
    Files.writeString(table(), "xs;note\n1,2,3;a\n2, 5;b\n2,5;c\n");
    assertThat(
            sweep(job("java.util.List<Double> xs", "return Step.done(xs);"))
                .expect(Exit.USAGE)
                .err())
        .contains("row 4: 2,5 may be the list 2.5 or 2, 5");
  }

  @Test
  void theReadingIsShownAndOptionsOverrideIt() throws IOException {
    Files.writeString(table(), "x|draft\nx|n\n1.234|a\n");
    Path job = job("double x", "return Step.done(x);");
    Shell shell = sweep(job, "--delimiter=|", "--header-line=2", "--decimal=,").expect(Exit.OK);
    assertThat(shell.err()).contains("\"x\" \"n\" in line 2, and decimal commas", "J[x=1234.0]");
    assertThat(values()).hasContent("x,n,value,error\n1234,a,1234.0,\n");
  }

  @Test
  void anOutputIsReadAsTheTableThatMadeIt() throws IOException {
    Files.writeString(
        table(), "value;x;=note\n-ve;1,234;@a\n'=b;-2,5;'+\n\"\t\";1.000;\nit's;-inf;'x\n");
    Path job = job("String value, double x", "return Step.done(value + x);");
    sweep(job, "--apostrophes=keep").expect(Exit.OK);
    String first = Files.readString(values());
    assertThat(first).contains("'-ve,1.234,'@a,'-ve1.234,", "''=b,-2.5,''+,''=b-2.5,");
    Files.move(values(), table(), StandardCopyOption.REPLACE_EXISTING);
    sweep(job).expect(Exit.OK);
    assertThat(values()).content().isEqualTo(first);
  }

  @Test
  void aRowOfEmptyCellsOutlastsTheOutput() throws IOException {
    Files.writeString(table(), "a\n\"\"\nb\n");
    Path job = job("String a", "return Step.done(a);");
    sweep(job).expect(Exit.OK);
    Files.move(values(), table(), StandardCopyOption.REPLACE_EXISTING);
    assertThat(sweep(job, "--json").expect(Exit.OK).text("rows")).isEqualTo("2");
  }

  @Test
  void anEarlierOutputStaysUntilTheNewOneIsWhole() throws Exception {
    Files.writeString(table(), "rate,steps\n2,12\n");
    sweep(example("Logistic")).expect(Exit.OK);
    String earlier = Files.readString(values());
    Files.writeString(table(), "rate,steps\n2,12\n0,12\n");
    Path rows = folder.resolve("values.csv.sweep/rows.csv");
    var waiting =
        CompletableFuture.supplyAsync(
            () -> sweep(example("Logistic"), "--name=longer", "--memory=900g", "--json"));
    Patience.await(
        PATIENCE, () -> Files.exists(rows) || !Files.readString(values()).equals(earlier));
    ask("cancel", "longer");
    Shell cancelled = waiting.join().expect(Exit.FAILED);
    assertThat(values()).hasContent(earlier);
    assertThat(cancelled.text("file")).isEqualTo(rows.toString());

    sweep(example("Logistic")).expect(Exit.OK);
    assertThat(values()).hasContent(earlier + "0,12,0.0,\n");
    assertThat(folder.toFile().list()).containsOnly("settings.csv", "values.csv");
  }

  @Test
  void onlyAddedAndFailedRowsRunAgainAndTheJobHasThemAll() throws IOException {
    Path job =
        Files.writeString(
            folder.resolve("Spread.java"),
            """
            import quarry.api.*;
            public record Spread(int size, int tasks) implements Task<String> {
              public Step<String> run() {
                String text = Inputs.text("mark") + "x".repeat(size);
                return Step.all(tasks, i -> () -> Step.done(i)).then(all -> Step.done(text));
              }
            }
            """);
    Path mark = Files.writeString(folder.resolve("mark"), "a");
    String rows = "1,5000\n300000,5000\n-1,0\n" + "2,1\n".repeat(40);
    Files.writeString(table(), "size,tasks\n" + rows);
    sweep(job, "--input", mark).expect(Exit.FAILED);
    String earlier = Files.readString(values());

    Files.writeString(values(), earlier.replace("axx,", "edited,"));
    Files.writeString(table(), "size,tasks\n3,1\n" + rows);
    Shell added = sweep(job, "--input", mark, "--json").expect(Exit.FAILED);
    assertThat(added.err()).contains("from the last sweep: 42.", "failed is number 4");
    assertThat(values()).hasContent(earlier.replaceFirst("\n", "\n3,1,axxx,\n"));
    String id = added.text("id");
    assertThat(ask("result", id, "--json").json().get("value")).hasSize(44);
    assertThat(ask("profile", id, "--json").json().get("tasks").asLong()).isLessThan(100);
    assertThat(ask("replay", id, "--row", 2).out()).contains("ax");

    assertThat(sweep(job, "--input", mark, "--collusion=2").err()).doesNotContain("last sweep");
    Files.writeString(mark, "b");
    assertThat(sweep(job, "--input", mark).err()).doesNotContain("last sweep");
    assertThat(Files.readString(values())).contains("3,1,bxxx,").doesNotContain("ax");
    Files.writeString(job, Files.readString(job).replace("\"x\"", "\"y\""));
    sweep(job, "--input", mark).expect(Exit.FAILED);
    assertThat(Files.readString(values())).contains("3,1,byyy,").doesNotContain("bx");
    Files.delete(values());
    assertThat(sweep(job, "--input", mark).err()).doesNotContain("last sweep");
  }

  @Test
  void hiddenInputsAreNamedAndLeftOutUnlessAskedFor() throws IOException {
    Path data = Files.createDirectory(folder.resolve("data"));
    Files.createFile(data.resolve(".env"));
    Path job = job("", "return Step.done(Inputs.names().size());");
    Shell shell = ask("submit", job, "--input", data).expect(Exit.OK);
    assertThat(shell.out().strip()).isEqualTo("0");
    assertThat(shell.err()).contains(".env", "--include-hidden");
    assertThat(quarry("run", job, "--input", data, "--include-hidden").out().strip())
        .isEqualTo("1");
  }

  @Test
  void aSignalLeavesNoRowCut() throws Exception {
    Files.writeString(table(), "n\n" + "7\n".repeat(20_000));
    Path job = job("int n", "return Step.done(java.math.BigInteger.valueOf(n).pow(999));");
    List<String> args =
        List.of(
            "sweep",
            job.toString(),
            "--table=" + table(),
            "--output=" + values(),
            "--profile=" + grid.resolve("researcher"));
    Process command = JavaProcess.forPeer(Quarry.class, args, folder.resolve("log")).start();
    try {
      assertThat(Patience.await(PATIENCE, () -> values().toFile().length() > 100)).isTrue();
    } finally {
      command.destroy();
      command.waitFor();
    }

    assertThat(Files.readAllLines(values()).getLast())
        .isEqualTo("7," + BigInteger.valueOf(7).pow(999) + ",");
  }

  @Test
  void aCommandThatDiesBeforeItsReportStillKnowsItsJob() throws IOException {
    Files.writeString(table(), "rate,steps\n2,10\n5,1000\n");
    PrintWriter dying =
        new PrintWriter(Writer.nullWriter()) {
          @Override
          public void write(String text, int offset, int length) {
            throw new IllegalStateException("killed");
          }
        };
    StringWriter notes = new StringWriter();
    Quarry.run(
        dying,
        new PrintWriter(notes),
        "sweep",
        example("Logistic").toString(),
        "--table=" + table(),
        "--output=" + values(),
        "--profile=" + grid.resolve("researcher"));

    String id = sweep(example("Logistic"), "--json").expect(Exit.FAILED).text("id");
    assertThat(notes.toString()).contains("Saved as " + id, "killed");
  }

  @Test
  void aRowMayBeAsDeepAsAJobsValue() throws IOException {
    Files.writeString(table(), "n\n400\n0\n");
    String nest = "Object it = 1; for (int i = 0; i < n; i++) it = java.util.List.of(it);";
    String id =
        sweep(job("int n", nest + "return Step.done(it);"), "--json").expect(Exit.OK).text("id");
    assertThat(values())
        .hasContent("n,value,error\n400," + "[".repeat(400) + 1 + "]".repeat(400) + ",\n0,1,\n");
    ask("result", id, "--export", folder.resolve("e.json")).expect(Exit.OK);
    ask("verify", folder.resolve("e.json")).expect(Exit.OK);
  }

  @Test
  void aRepeatedSweepDoesNotReadItselfUnderItsInputsName() throws Exception {
    ask("submit", example("Fib"), "--name", "model", "--", 3).expect(Exit.OK);
    Files.writeString(table(), "n\n1\n");
    Path job = job("int n", "return Step.done(Inputs.result(\"r\"));");
    var waiting =
        CompletableFuture.supplyAsync(
            () -> sweep(job, "--input-result=r=model", "--name=model", "--memory=900g"));
    assertThat(Patience.await(PATIENCE, () -> Files.exists(values()) && Files.size(values()) > 0))
        .isTrue();
    ask("cancel", "model");
    waiting.join().expect(Exit.FAILED);
    sweep(job, "--input-result=r=model", "--name=model").expect(Exit.OK);
    assertThat(values()).hasContent("n,value,error\n1,2,\n");
  }

  @Test
  void aRowsPointersStartAtItsValue() throws IOException {
    Files.writeString(table(), "n\n1\n");
    sweep(job("int n", "Node it = new Node(); it.value = it; return Step.done(it);"))
        .expect(Exit.OK);
    assertThat(Files.readString(values()).replace("\"", "")).contains("1,{value:{$ref:#}},");
  }

  @Test
  void itsOwnFilesAreNoInputsAndItOverwritesNoInput() throws IOException {
    Files.writeString(table(), "n\n1\n");
    Path job = job("int n", "return Step.done(String.join(\" \", Inputs.names()));");
    for (int run = 0; run < 2; run++) {
      sweep(job, "--input", folder).expect(Exit.OK);
      assertThat(values()).hasContent("n,value,error\n1,J.java settings.csv,\n");
    }
    Files.writeString(values(), "measurements");
    assertThat(sweep(job, "--input", folder).expect(Exit.USAGE).err()).contains("would overwrite");
    assertThat(values()).hasContent("measurements");
  }

  @Test
  void aShortNameIsNotTakenForTheStartOfAnId() {
    String id = ask("submit", example("Fib"), "--json", "--", 3).text("id");
    assertThat(ask("result", id.substring(0, 4)).expect(Exit.USAGE).err()).contains("6 digits");
    ask("result", id.substring(0, 6)).expect(Exit.OK);
  }

  @Test
  void twoResultsOfOneNameAreRefused() {
    String id = ask("submit", example("Fib"), "--json", "--", 3).text("id");
    assertThat(
            ask(
                    "submit",
                    example("Fib"),
                    "--input-result",
                    "x=" + id,
                    "--input-result",
                    "x=" + id,
                    "--",
                    3)
                .expect(Exit.USAGE)
                .err())
        .contains("two inputs are named x");
  }

  @Test
  void aRepeatedSweepTakesItsNewSettingsAndAReplacedOutputIsNoticed() throws Exception {
    Files.writeString(table(), "rate,steps\n2,10\n");
    var waiting =
        CompletableFuture.supplyAsync(
            () -> sweep(example("Logistic"), "--name", "huge", "--memory", "900g"));
    assertThat(Patience.await(PATIENCE, () -> Files.exists(values()) && Files.size(values()) > 0))
        .isTrue();
    Files.move(
        Files.copy(values(), folder.resolve("copy")),
        values(),
        StandardCopyOption.REPLACE_EXISTING);
    ask("cancel", "huge");
    assertThat(waiting.join().expect(Exit.USAGE).err()).contains("another program has changed");

    String id =
        sweep(example("Logistic"), "--name", "small", "--priority", 2, "--json")
            .expect(Exit.OK)
            .text("id");
    assertThat(ask("result", "small", "--json").text("id")).isEqualTo(id);
    assertThat(ask("status", id, "--json").json().get("priority").asInt()).isEqualTo(2);
  }

  @Test
  void aRunningSweepIsCancelledOnlyOnceItsSuccessorIsSaved() throws Exception {
    Files.writeString(table(), "rate,steps\n2,11\n");
    Thread first =
        Thread.ofPlatform().start(() -> sweep(example("Logistic"), "--name=vast", "--memory=900g"));
    assertThat(Patience.await(PATIENCE, () -> Files.exists(values()) && Files.size(values()) > 0))
        .isTrue();
    first.interrupt();
    first.join();
    String id = ask("status", "vast", "--json").text("id");

    sweep(example("Logistic"), "--name", "x".repeat(999), "--memory=1m").expect(Exit.USAGE);
    assertThat(ask("status", id, "--json").text("state")).isEqualTo("running");

    sweep(example("Logistic"), "--memory=1m").expect(Exit.OK);
    assertThat(ask("status", id, "--json").text("state")).isEqualTo("cancelled");
    assertThat(ask("status", "vast", "--json").text("resumes")).isEqualTo(id);
  }

  @Test
  void aPartThatCannotBePrintedHidesNoOther() throws IOException {
    Path job =
        job(
            "",
            """
            return Step.<Object>all(4, i -> () -> {
              Node head = null;
              for (int j = 0; j < 600; j++) { Node it = new Node(); it.value = head; head = it; }
              return Step.done(i == 1 ? head : (Object) (6 / (3 - i)));
            }).then(all -> Step.done(0));
            """);
    String id = ask("submit", job, "--json").expect(Exit.FAILED).text("id");
    assertThat(ask("result", id, "--partial").out().lines()).containsExactly("0\t2", "2\t6");
  }

  private Path job(String components, String body) throws IOException {
    return Files.writeString(
        folder.resolve("J.java"),
        """
        import quarry.api.*;
        public record J(%s) implements Task<Object> {
          static class Node { Node value; }
          public Step<Object> run() { %s }
        }
        """
            .formatted(components, body));
  }

  private Path moduleThatGivesItsArguments() throws IOException {
    return Files.write(
        folder.resolve("echo.wasm"),
        HexFormat.of()
            .parseHex(
                "0061736d01000000010d0260017f017f60037f7f7f017f020f010671756172727904646f6e650000"
                    + "03030201000503010001071d020a7175617272795f72756e00010c7175617272795f737461727400"
                    + "020a0c020300000b0600200010000b"
                    // The section that says that Quarry built it.
                    + "00130e7175617272792e726567696f6e7301000000"));
  }

  @Test
  void rowsComeWhileItRunsAndACancelledSweepIsResumed() throws Exception {
    Files.writeString(table(), "rate,steps\n" + "2,5e7\n".repeat(3) + "2,1e15\n");
    String first = sweepUntilThreeRows();
    Files.delete(values());
    String second = sweepUntilThreeRows();
    assertThat(ask("status", second, "--json").text("resumes")).isEqualTo(first);
  }

  @Test
  void theValuesBeforeAFailureAreGiven() {
    String id =
        ask("submit", testJob("Points"), "--json", "--", 200, -1, 199, 900)
            .expect(Exit.FAILED)
            .text("id");
    JsonNode partial = ask("result", id, "--partial", "--json").expect(Exit.FAILED).json();
    assertThat(partial.get("error").asString()).endsWith("diverged");
    assertThat(partial.get("total").asInt()).isEqualTo(200);
    assertFirstParts(partial, 199, 900);
  }

  @Test
  void largePartsAreGivenWhileTheJobRunsAndOnceItIsCancelled() throws Exception {
    String id =
        ask("submit", testJob("Points"), "--detach", "--json", "--", 30, 29, -1, 200_000)
            .text("id");
    Patience.await(PATIENCE, () -> ask("result", id, "--partial").out().lines().count() == 29);
    assertFirstParts(
        ask("result", id, "--partial", "--json").expect(Exit.RUNNING).json(), 29, 200_000);
    ask("cancel", id);
    assertFirstParts(
        ask("result", id, "--partial", "--json").expect(Exit.FAILED).json(), 29, 200_000);
  }

  private static void assertFirstParts(JsonNode partial, int count, int chars) {
    assertThat(partial.get("parts").values())
        .extracting(it ->
            it.get("index") + ":" + it.get("value").asString().replace("x".repeat(chars), "."))
        .containsExactlyElementsOf(
            IntStream.range(0, count).mapToObj(i -> i + ":" + i + ".").toList());
  }

  private String sweepUntilThreeRows() throws Exception {
    var sweeping =
        CompletableFuture.supplyAsync(() -> sweep(example("Logistic"), "--name", "long", "--json"));
    String finished = "rate,steps,value,error\n" + "2,5e7,0.5,\n".repeat(3);
    assertThat(
            Patience.await(
                PATIENCE,
                () -> Files.exists(values()) && Files.readString(values()).equals(finished)))
        .isTrue();
    ask("cancel", "long");
    Shell shell = sweeping.join().expect(Exit.FAILED);
    assertThat(values()).hasContent(finished + "2,1e15,,not finished\n");
    return shell.text("id");
  }

  private Shell sweep(Object... args) {
    List<Object> all = new ArrayList<>(List.of("--table", table(), "--output", values()));
    all.addAll(List.of(args));
    return ask("sweep", all.toArray());
  }

  private static Shell ask(String command, Object... args) {
    List<Object> all = new ArrayList<>(List.of(command, "--profile", grid.resolve("researcher")));
    all.addAll(List.of(args));
    return quarry(all.toArray());
  }

  private Path table() {
    return folder.resolve("settings.csv");
  }

  private Path values() {
    return folder.resolve("values.csv");
  }
}
