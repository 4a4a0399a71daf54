package quarry.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.cli.Shell.quarry;
import static quarry.cli.Shell.testJob;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The parts of roots of each shape, on three peer processes. */
@Timeout(240)
class EndedPartsTest {
  @TempDir static Path grid;

  @BeforeAll
  static void up() {
    quarry("grid", "up", "--peers", 3, "--slots", 1, "--dir", grid).expect(Exit.OK);
  }

  @AfterAll
  static void down() throws IOException {
    GridJudge.down(grid);
  }

  @ParameterizedTest
  @ValueSource(strings = {"listed", "indexed", "sharing", "formula", "slots"})
  void anEndedJobHasItsPartsUpToTheFailure(String shape) {
    for (int count : List.of(3, 2000)) {
      assertParts(submit(shape, count, "ends"), count, count);
      assertParts(submit(shape, count, "fails"), count - 1, count);
    }
  }

  @ParameterizedTest
  @CsvSource({"thenThrows, 70", "both, 2"})
  void theLambdaThatWasGivenThemFailsWithAllParts(String shape, int count) {
    assertParts(submit(shape, count, "ends"), count, count);
  }

  @ParameterizedTest
  @ValueSource(strings = {"second", "secondSharing", "secondThenThrows"})
  void aSecondJoinsValuesAreNotTheFirstOnesParts(String shape) {
    assertThat(partsIn(partial(submit(shape, 3, "ends")))).isSubsetOf(firstParts(3));
  }

  @ParameterizedTest
  @ValueSource(strings = {"forward", "attempt", "any", "first", "done"})
  void aRootWithNoTopJoinHasAValueAndNoParts(String shape) {
    assertThat(partial(submit(shape, 3, "ends")).propertyNames())
        .contains("value")
        .doesNotContain("parts");
  }

  @Test
  void anObjectThatAllPartsGiveIsOneInTheValueAndWholeInEachPart() {
    Shell job = submit("cycle", 2, "ends");
    String link = "{\"next\":{\"$ref\":\"#%s\"}}";
    assertThat(job.json().get("value").toString())
        .isEqualTo("[%s,{\"$ref\":\"#/0\"}]", link.formatted("/0"));
    assertThat(partsIn(partial(job)))
        .containsExactly("0:" + link.formatted(""), "1:" + link.formatted(""));
  }

  @ParameterizedTest
  @CsvSource({"sharing, 70", "slots, 3"})
  void aRunningOrCancelledJobHasItsFinishedParts(String shape, int count) throws Exception {
    Shell job =
        quarry(
            "submit",
            profile(),
            testJob("Shapes"),
            "--json",
            "--detach",
            "--",
            shape,
            count,
            "endless");
    try {
      Patience.await(Duration.ofMinutes(1), () -> partsIn(partial(job)).size() == count - 1);
      assertParts(job, count - 1, count);
    } finally {
      quarry("cancel", profile(), job.text("id"));
    }
    assertParts(job, count - 1, count);
  }

  private static void assertParts(Shell job, int finished, int total) {
    JsonNode partial = partial(job);
    assertThat(partsIn(partial)).isEqualTo(firstParts(finished));
    assertThat(partial.get("total").asInt()).isEqualTo(total);
  }

  private static List<String> firstParts(int count) {
    return IntStream.range(0, count).mapToObj(i -> i + ":[" + i + "]").toList();
  }

  private static List<String> partsIn(JsonNode partial) {
    return partial
        .path("parts")
        .valueStream()
        .map(it -> it.get("index") + ":" + it.get("value"))
        .toList();
  }

  private static Shell submit(String shape, int count, String last) {
    return quarry("submit", profile(), testJob("Shapes"), "--json", "--", shape, count, last);
  }

  private static JsonNode partial(Shell job) {
    return quarry("result", profile(), job.text("id"), "--partial", "--json").json();
  }

  private static String profile() {
    return "--profile=" + grid.resolve("researcher");
  }
}
