package quarry.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quarry.cli.Shell.example;
import static quarry.cli.Shell.quarry;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.peer.client.Json;
import tools.jackson.databind.json.JsonMapper;

/** A value reaches its user exactly, or the command says that it has not. */
class OutputTest {
  private static final String ODD = "a\r\n\u001b\u009b\ud83d 😀 \ude00";
  private static final String ODD_IN_JAVA = "\"a\\r\\n\\33\\233\\ud83d \\ud83d\\ude00 \\ude00\"";

  @TempDir Path dir;

  @Test
  void anAnswerThatCannotBeWrittenIsNoAnswer() throws IOException {
    OutputStream full = OutputStream.nullOutputStream();
    full.close();
    StringWriter err = new StringWriter();
    int status =
        Quarry.run(
            Quarry.utf8(new PrintStream(full, true, UTF_8)),
            new PrintWriter(err),
            "run",
            example("Fib").toString(),
            "--",
            "10");
    assertThat(status).isEqualTo(Exit.NO_ANSWER);
    assertThat(err.toString()).contains("standard output");
  }

  @Test
  void jsonCarriesEveryCharacterAndSteersNoTerminal() throws IOException {
    String out = quarry("run", job(ODD_IN_JAVA), "--json").expect(Exit.OK).out();
    assertThat(out).doesNotContain("\u001b", "\u009b").contains("😀");
    assertThat(
            JsonMapper.shared()
                .readTree(new String(out.getBytes(UTF_8), UTF_8))
                .get("value")
                .asString())
        .isEqualTo(ODD);
    Path file = dir.resolve("value.json");
    List<String> many = List.of(ODD.repeat(5000));
    Json.write(many, file);
    assertThat(JsonMapper.shared().readValue(new StringReader(Files.readString(file)), List.class))
        .isEqualTo(many);
  }

  @Test
  void textGoesToAFileAsItIsAndToATerminalWithItsControlsSpelledOut() throws IOException {
    Path job = job(ODD_IN_JAVA);
    assertThat(quarry("run", job).out()).isEqualTo("a\\u000D\n\\u001B\\u009B\\uD83D 😀 \\uDE00\n");
    System.setProperty("quarry.redirected", "true");
    try {
      assertThat(quarry("run", job).out()).isEqualTo("a\r\n\u001b\u009b\\uD83D 😀 \\uDE00\n");
    } finally {
      System.clearProperty("quarry.redirected");
    }
  }

  @Test
  void aFileIsReplacedWholeOrNotAtAll() throws IOException {
    Path file = Files.writeString(dir.resolve("kept"), "old");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    Path link = Files.createSymbolicLink(dir.resolve("link"), file);
    Json.Raw failing =
        (_, _) -> {
          throw new IOException("No space left on device");
        };
    assertThatThrownBy(() -> Json.write(List.of("start", failing), link))
        .hasMessage("cannot write %s: No space left on device", file.toRealPath());
    assertThat(file).hasContent("old");
    Json.write(1, link);
    assertThat(file).hasContent("1");
    assertThat(link).isSymbolicLink();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-r-----");
    assertThat(dir.toFile().list()).containsExactlyInAnyOrder("kept", "link");
  }

  private Path job(String value) throws IOException {
    return Files.writeString(
        dir.resolve("Job.java"),
        """
        import quarry.api.*;
        public record Job() implements Task<Object> {
          public Step<Object> run() { return Step.done(%s); }
        }
        """
            .formatted(value));
  }
}
