package quarry.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.cli.Shell.quarry;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** The parts that come from a job's end, on three peer processes. */
@Timeout(240)
class EndedPartsTest {
  @TempDir static Path grid;
  @TempDir Path folder;

  @BeforeAll
  static void up() {
    quarry("grid", "up", "--peers", 3, "--slots", 1, "--dir", grid).expect(Exit.OK);
  }

  @AfterAll
  static void down() throws IOException {
    GridJudge.down(grid);
  }

  @Test
  void aSecondJoinsValuesAreNotTheFirstOnesParts() throws IOException {
    String second = "Step.<Integer>all(3, i -> () -> Step.done(20 + i))";
    assertThat(partsOf(".then(x -> " + second + ").then(y -> Step.done(y.subList(0, 9)))"))
        .isSubsetOf(5, 6, 7);
  }

  @Test
  @ExpectedToFail(
      value = "the value of such a join is not encoded as a join's list",
      withExceptions = AssertionError.class)
  void aDoneJobHasItsPartsThoughAllHoldOneArray() throws IOException {
    assertThat(partsOf("")).containsExactly(5, 6, 7);
  }

  private List<Integer> partsOf(String continuations) throws IOException {
    Path job =
        Files.writeString(
            folder.resolve("Picks.java"),
            """
            import quarry.api.*;
            public record Picks() implements Task<java.util.List<Integer>> {
              public Step<java.util.List<Integer>> run() {
                int[] all = {5, 6, 7};
                return Step.all(3, i -> new Pick(all, i))%s;
              }
              record Pick(int[] all, int i) implements Task<Integer> {
                public Step<Integer> run() { return Step.done(all[i]); }
              }
            }
            """
                .formatted(continuations));
    String profile = "--profile=" + grid.resolve("researcher");
    String id = quarry("submit", profile, job, "--json").text("id");
    JsonNode parts = quarry("result", profile, id, "--partial", "--json").json().path("parts");
    return parts.valueStream().map(it -> it.get("value").asInt()).toList();
  }
}
