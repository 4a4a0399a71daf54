package quarry.wasm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.SequentialRun;

/** Runs each program of the manual's page with the commands that follow it. */
class ManualTest {
  private static final Pattern EXAMPLE =
      Pattern.compile("```(?:c|cpp|rust)\n([^`]*)```\n\n```console\n\\$ ([^`]*)```");

  @TempDir Path folder;

  @TestFactory
  Stream<DynamicTest> everyProgramGivesWhatThePageShows() throws Exception {
    String page = Files.readString(Tools.ROOT.resolve("docs/c-and-rust.md"));
    List<MatchResult> examples = EXAMPLE.matcher(page).results().toList();
    assertThat(examples).isNotEmpty().hasSize(page.split("```(c|cpp|rust)\n", -1).length - 1);
    return DynamicTest.stream(
        examples.stream(), it -> it.group(2), it -> check(it.group(1), it.group(2)));
  }

  private void check(String program, String console) throws Exception {
    Path[] inputs = {};
    for (String command : console.split("\n\\$ ", -1)) {
      String[] parts = command.strip().split("\n", 2);
      List<String> words = List.of(parts[0].split(" "));
      if (words.getFirst().equals("cat")) {
        inputs = new Path[] {Files.writeString(folder.resolve(words.get(1)), parts[1] + "\n")};
        continue;
      }
      List<String> args = words.stream().dropWhile(word -> !word.equals("--")).skip(1).toList();
      JobPackage job =
          Tools.prepare(Files.writeString(folder.resolve(words.get(2)), program), args, inputs);
      ByteArrayOutputStream printed = new ByteArrayOutputStream();
      String value = Tools.text(SequentialRun.run(job, new PrintStream(printed)).outcome());
      assertThat(printed.toString(UTF_8) + value).isEqualTo(parts[1]);
    }
  }
}
