package quarry.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.cli.Shell.example;
import static quarry.cli.Shell.quarry;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a sweep leaves for the next one, on three peer processes. */
@Timeout(240)
class SweepAgainTest {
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
  void anOutputHasOnlyDecimalPoints() throws IOException {
    Files.writeString(table(), "rate;steps;id\n1,333;20.000;a.1\n1,520;2,5;10.100\n0,5;1;3,4\n");
    assertThat(sweep(job("double rate", "return Step.done(rate);")).expect(Exit.OK).err())
        .contains("with decimal points: steps.");
    assertThat(values())
        .hasContent(
            """
            rate,steps,id,value,error
            1.333,20000,a.1,1.333,
            1.52,2.5,10.100,1.52,
            0.5,1,"3,4",0.5,
            """);
  }

  @Test
  void rowsThatBeginToFailLeaveTheirValuesInACopy() throws IOException {
    Files.writeString(table(), "n\n0\n1\n2\n");
    sweep(job("int n", "return Step.done(6 / n);")).expect(Exit.FAILED);
    sweep(job("int n", "return Step.done(8 / n);")).expect(Exit.FAILED);
    Files.writeString(table(), "n\n0\n1\n2\n00\n");
    sweep(job("int n", "return Step.done(8 / n);")).expect(Exit.FAILED);
    Path kept = folder.resolve("values.csv.sweep");
    assertThat(kept).doesNotExist();

    String good = Files.readString(values());
    for (int run = 0; run < 2; run++) {
      Shell shell = sweep(job("int n", "return Step.done(1 / (n - n));")).expect(Exit.FAILED);
      assertThat(shell.err().contains("earlier-1.csv")).isEqualTo(run == 0);
      assertThat(kept.toFile().list()).containsOnly("earlier-1.csv");
      assertThat(kept.resolve("earlier-1.csv")).hasContent(good);
    }
  }

  @Test
  void aSweepGoesOnAfterItsEarlierOutputWasDeleted() throws Exception {
    Files.writeString(table(), "rate,steps\n2,13\n");
    sweep(example("Logistic")).expect(Exit.OK);
    Files.delete(values());
    Files.writeString(table(), "rate,steps\n2,13\n0,13\n");
    interruptSweep("anew", values());
    assertThat(sweep(example("Logistic"), "--memory=1m").expect(Exit.OK).err())
        .contains("Going on with")
        .doesNotContain("last sweep");
  }

  @Test
  void aSweepGoesOnThoughOtherValuesAreKnownByNow() throws Exception {
    Files.writeString(table(), "rate,steps\n2,14\n0,14\n");
    String unaided = interruptSweep("known", values());
    Path signed = folder.resolve("values.csv.sweep/job");
    byte[] job = Files.readAllBytes(signed);
    Path both = Files.move(table(), folder.resolve("both"));
    Files.writeString(table(), "rate,steps\n2,14\n");
    sweep(example("Logistic")).expect(Exit.OK);
    Files.move(both, table(), StandardCopyOption.REPLACE_EXISTING);
    Path rows = signed.resolveSibling("rows.csv");
    ask("cancel", interruptSweep("aided", rows));

    // As if the last sweep's values had not been to be had for that command.
    Files.write(signed, job);
    Files.delete(rows);
    assertThat(interruptSweep("known", rows)).isEqualTo(unaided);
    ask("cancel", unaided);
  }

  @Test
  void aColleagueStartsANewSweep() throws Exception {
    Files.writeString(table(), "rate,steps\n2,15\n");
    String first = interruptSweep("shared", values());
    Path invitation = folder.resolve("colleague.invitation");
    quarry(
            "invite",
            "colleague",
            "--researcher",
            "--dir",
            grid.resolve("cooperative"),
            "-o",
            invitation)
        .expect(Exit.OK);
    quarry("join", invitation, "--profile", folder.resolve("colleague")).expect(Exit.OK);
    Shell shell =
        quarry(
            "sweep",
            example("Logistic"),
            "--table",
            table(),
            "-o",
            values(),
            "--profile",
            folder.resolve("colleague"));
    assertThat(shell.expect(Exit.OK).err()).contains("another member");
    assertThat(
            quarry("submit", "--retry", first, "--profile", folder.resolve("colleague"))
                .expect(Exit.USAGE)
                .err())
        .contains("only its owner");
    ask("cancel", first);
  }

  /** Leaves a job that cannot start, once the command writes that file. Gives its ID. */
  private String interruptSweep(String name, Path rows) throws Exception {
    Thread command =
        Thread.ofPlatform()
            .start(() -> sweep(example("Logistic"), "--name", name, "--memory=900g"));
    assertThat(Patience.await(PATIENCE, () -> rows.toFile().length() > 0)).isTrue();
    command.interrupt();
    command.join();
    return ask("status", name, "--json").text("id");
  }

  private Path job(String components, String body) throws IOException {
    return Files.writeString(
        folder.resolve("J.java"),
        """
        import quarry.api.*;
        public record J(%s) implements Task<Object> {
          public Step<Object> run() { %s }
        }
        """
            .formatted(components, body));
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
