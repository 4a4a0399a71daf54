package quarry.runtime.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.wire.Outcome;

/** Saves each program in the tutorial, and runs the commands that follow it. */
class TutorialTest {
  private static final Pattern BLOCK = Pattern.compile("(?s)```(java|console)\n(.*?)```");
  private static final Pattern ROOT = Pattern.compile("public record (\\w+)");

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"writing-jobs.md", "search.md"})
  void everyProgramGivesWhatTheTutorialShows(String chapter) throws Exception {
    String tutorial = Files.readString(TestJobs.ROOT.resolve("docs/" + chapter));
    int programs = 0;
    int runs = 0;
    for (MatchResult block : BLOCK.matcher(tutorial).results().toList()) {
      if (block.group(1).equals("java")) {
        String name = ROOT.matcher(block.group(2)).results().findFirst().orElseThrow().group(1);
        Files.writeString(folder.resolve(name + ".java"), block.group(2));
        programs++;
        continue;
      }
      for (String command : block.group(2).substring(2).split("\n\\$ ", 0)) {
        List<String> lines = command.lines().toList();
        List<String> words = List.of(lines.getFirst().split(" "));
        if (words.getFirst().equals("cat")) {
          Files.write(folder.resolve(words.get(1)), lines.subList(1, lines.size()));
        } else {
          assertThat(lines.get(1)).as(lines.getFirst()).endsWith(run(words));
          runs++;
        }
      }
    }
    assertThat(programs).isPositive().isLessThanOrEqualTo(runs);
  }

  private String run(List<String> words) throws Exception {
    assertThat(words).startsWith("./quarry", "run");
    List<Path> inputs = new ArrayList<>();
    if (words.contains("--input")) {
      inputs.add(folder.resolve(words.get(words.indexOf("--input") + 1)));
    }
    List<String> args =
        words.contains("--") ? words.subList(words.indexOf("--") + 1, words.size()) : List.of();
    JobPackage job = JobPackage.prepare(folder.resolve(words.get(2)), args, inputs, folder);
    Outcome outcome = SequentialRun.run(job, TestJobs.SILENT).outcome();
    return outcome.hasFailure()
        ? outcome.getFailure().getMessage()
        : "{\"value\":" + json(TestJobs.answerOf(outcome)) + "}";
  }

  private static String json(Object value) {
    return switch (value) {
      case null -> "null";
      case String text -> '"' + text + '"';
      case Map<?, ?> map ->
          map.entrySet().stream()
              .map(entry -> json(entry.getKey()) + ":" + json(entry.getValue()))
              .collect(Collectors.joining(",", "{", "}"));
      case List<?> list ->
          list.stream().map(TutorialTest::json).collect(Collectors.joining(",", "[", "]"));
      default -> value.toString();
    };
  }
}
