package quarry.runtime.job;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import quarry.wire.Outcome;

/**
 * Runs a model-written first example of each library in the manual's table, with the options that
 * the table gives. It has its plain value, or fails where the table says.
 */
class FirstExamplesTest {
  private static final Path MODULE = TestJobs.ROOT.resolve("runtime");
  private static final Pattern PER_TASK = Pattern.compile("--per-task ([\\w.]+)");

  @TestFactory
  Stream<DynamicTest> eachDoesWhatTheManualSays() throws IOException {
    List<String> manual = Files.readAllLines(TestJobs.ROOT.resolve("docs/libraries.md"));
    String all = Files.readString(MODULE.resolve("src/test/resources/job/first-examples.java.txt"));
    List<String> examples = Arrays.stream(all.split("//// ", -1)).skip(1).toList();
    assertThat(examples).hasSize(20);
    return examples.stream()
        .map(example -> {
          String name = example.substring(0, example.indexOf(':'));
          String row =
              manual.stream()
                  .filter(it -> it.startsWith("| " + name + " |"))
                  .findFirst()
                  .orElseThrow();
          return dynamicTest(name, () -> check(example, row.split("\\|", -1)[3].strip()));
        });
  }

  private static void check(String example, String verdict) throws Exception {
    var flags =
        new JobFlags(
            PER_TASK.matcher(verdict).results().map(it -> it.group(1)).toList(),
            verdict.contains("--still-clock"));
    String complaint;
    try {
      JobPackage job =
          JobPackage.prepare(folderOf(example), List.of(), List.of(), flags, TestJobs.newFolder());
      Outcome outcome = SequentialRun.run(job, TestJobs.SILENT).outcome();
      if (verdict.startsWith("runs")) {
        assertThat(TestJobs.answerOf(outcome)).isEqualTo(PlainRun.of(job, List.of()).run());
        return;
      }
      complaint = outcome.getFailure().getMessage();
    } catch (RefusedJob e) {
      complaint = e.getMessage();
    }
    assertThat(verdict).as(String.valueOf(complaint)).startsWith("fails at `");
    assertThat(complaint).contains(verdict.split("`", -1)[1], "use another library");
  }

  private static Path folderOf(String example) throws IOException {
    Path folder = TestJobs.newFolder();
    List<String> lines = example.lines().toList();
    for (String jar : lines.getFirst().split(": ", -1)[1].split(" ", -1)) {
      Files.copy(MODULE.resolve("target/libraries/" + jar + ".jar"), folder.resolve(jar + ".jar"));
    }
    Files.writeString(
        folder.resolve("Main.java"),
        """
        import java.util.*; import quarry.api.Step; import quarry.api.Task;
        %s
        public record Main() implements Task<List<String>> {
          public Step<List<String>> run() { return Step.all(2, Trial::new); }
          record Trial(int seed) implements Task<String> {
            public Step<String> run() {
              try { return Step.done("" + trial(seed)); } catch (Exception e) { throw new RuntimeException(e); }
            }
          }
          static Object trial(int seed) throws Exception {
        %s
          }
        }
        """
            .formatted(
                lines.stream().filter(it -> it.startsWith("import ")).collect(joining("\n")),
                lines.stream()
                    .skip(1)
                    .filter(it -> !it.startsWith("import "))
                    .collect(joining("\n"))));
    return folder;
  }
}
