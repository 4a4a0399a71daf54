package quarry.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.cli.Shell.example;
import static quarry.cli.Shell.quarry;
import static quarry.cli.Shell.testJob;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands that need no grid. */
class CommandsTest {
  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "demo",
        "run",
        "submit",
        "status",
        "result",
        "cancel",
        "list",
        "replay",
        "verify",
        "join",
        "peer",
        "peers",
        "init",
        "invite",
        "revoke",
        "grid",
        "grid up",
        "grid start",
        "grid down"
      })
  void everyCommandHasHelp(String command) {
    Shell help = quarry((Object[]) (command + " --help").split(" ")).expect(Exit.OK);
    assertThat(help.out()).startsWith("Usage: quarry " + command);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          submt                                   | quarry submit
          run                                     | name a job
          run Missing.java                        | Missing.java
          run Any.java -- caf\uFFFD                | LC_ALL=C.UTF-8
          status                                  | ID
          status abc --profile nowhere            | nowhere holds no profile
          status abc --via a:b:c                  | not an address
          result abc --timeout soon               | 90s
          result abc -o nowhere/value.json        | no folder
          submit x.java --collusion -1            | from 0 to 8
          submit x.java --retry abc               | takes no job
          grid up --peers 0 --dir nowhere         | --peers must be
          grid down --dir nowhere                 | holds no grid
          verify nothing.json                     | no file or folder nothing.json
          invite someone --dir nowhere            | quarry init
          """)
  void aMistakeIsNamedWithoutAStackTrace(String line, String hint) {
    Shell shell = quarry((Object[]) line.split(" ")).expect(Exit.USAGE);
    assertThat(shell.err()).contains(hint).doesNotContain("\tat ", "Exception");
    assertThat(shell.out()).isEmpty();
  }

  @Test
  void withJsonEvenAMistakeIsOneObject() {
    assertThat(quarry("run", "--json", "--bogus").expect(Exit.USAGE).text("error"))
        .contains("--bogus");
  }

  @Test
  void runPrintsOnlyTheValue() {
    assertThat(quarry("run", example("Queens"), "--", 8).expect(Exit.OK).out()).isEqualTo("92\n");
    assertThat(quarry("run", example("Queens"), "--json", "--", 8).out())
        .isEqualTo("{\"value\":92}\n");
  }

  @Test
  void aFailureShowsTheErrorThenItsTraceThenThePath() {
    Shell shell = quarry("run", testJob("Descent"), "--", 37).expect(Exit.FAILED);
    assertThat(shell.err())
        .startsWith("java.lang.ArrayIndexOutOfBoundsException: Index 5 out of bounds")
        .containsSubsequence("at Descent.run(Descent.java:11)", "path of tasks", "37", "0");
  }

  @Test
  void anExceptionMayWordItsOwnMessageOrFailTo() {
    assertThat(quarry("run", testJob("Throws"), "--", true).expect(Exit.FAILED).err())
        .startsWith("java.lang.IllegalStateException: outer")
        .contains("Caused by: Throws$Worded: bad row 7\n\tat Throws.run(Throws.java:7)\nThe path");
    assertThat(quarry("run", testJob("Throws"), "--", false).expect(Exit.FAILED).err())
        .startsWith("Throws$Wordless\n\tat Throws.run(Throws.java:7)");
  }

  @Test
  void anInitialiserThatFailsSaysWhyAndWhere() throws IOException {
    assertThat(quarry("run", testJob("Column")).expect(Exit.USAGE).err())
        .contains("no input named \"data.csv\"; --input gave it none", "(Column.java:7)");
    Path input = Files.writeString(dir.resolve("data.csv"), "a;b");
    assertThat(quarry("run", testJob("Column"), "--input", input).expect(Exit.USAGE).err())
        .contains("ArrayIndexOutOfBoundsException", "(Column.java:7)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"windows-1252", "UTF-16"})
  void textInAnotherEncodingIsNotMisread(Charset charset) throws IOException {
    Path input = Files.writeString(dir.resolve("data.csv"), "a,café", charset);
    assertThat(quarry("run", testJob("Column"), "--input", input).expect(Exit.USAGE).err())
        .contains("\"data.csv\" is not UTF-8");
  }

  @Test
  void anOptionAfterTheArgumentsIsShownAsOneOfThem() {
    assertThat(quarry("run", example("Fib"), "--", 8, "--json").expect(Exit.USAGE).err())
        .contains("2 arguments after --: 8 --json");
  }

  @Test
  void helpIsACommandToo() {
    assertThat(quarry("help", "submit").expect(Exit.OK).out()).startsWith("Usage: quarry submit");
  }

  @Test
  void aJobCannotSteerTheTerminal() throws IOException {
    Path input = Files.writeString(dir.resolve("my data.txt"), "é\033[2J");
    Shell shell = quarry("run", testJob("Echo"), "--input", input, "--", "my data.txt", 5);
    assertThat(shell.expect(Exit.OK).out()).isEqualTo("é\\u001B[2J\n");
  }

  @Test
  void anInvitationMakesAProfile() {
    Path cooperative = dir.resolve("the cooperative");
    Path invitation = dir.resolve("invitation");
    assertThat(quarry("init", "Lab", "--dir", cooperative, "--members", 3).expect(Exit.OK).err())
        .contains("1 lost machine and no lying keeper");
    quarry("init", "Again", "--dir", cooperative).expect(Exit.USAGE);
    quarry("invite", "member one", "--dir", cooperative, "-o", invitation).expect(Exit.OK);
    assertThat(quarry("join", invitation, "--profile", dir.resolve("p")).expect(Exit.OK).out())
        .startsWith("Joined Lab as member one");
    assertThat(quarry("list", "--profile", dir.resolve("p")).expect(Exit.USAGE).err())
        .contains("no peer is known");
  }

  @Test
  void completionKnowsCommandsAndOptions() {
    assertThat(quarry("completion").expect(Exit.OK).out()).contains("submit", "--collusion");
  }
}
