package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.model.Hasher;
import quarry.runtime.job.Runtimes;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.wire.Task;

/**
 * Peers of one runtime version must agree to the bit, or they call each other liars. So whatever
 * changes these records needs a new {@link Runtimes#REVISION}, and with it a new file. Only an edit
 * to one of these jobs may change its line in the old one.
 */
class RevisionTest {
  private static final List<String> JOBS =
      List.of(
          "Fib 28",
          "Queens 13",
          "Integrate 60 1e-6",
          "ConnectFour 5 4",
          "Tree wide 3000 0",
          "Tree skewed 8 10",
          "Diamond",
          "Factor 4 32",
          "SubsetSum 26",
          "Chain 3 4 1");

  @Test
  void encodingFuelAndGraphsAreThoseOfThisRuntimeVersion() throws Exception {
    List<String> records = new ArrayList<>();
    for (String job : JOBS) {
      List<String> words = List.of(job.split(" ", -1));
      var prepared =
          TestJobs.prepare(
              TestJobs.ROOT.resolve("examples/" + words.getFirst() + ".java"),
              words.stream().skip(1).toArray(String[]::new));
      records.add(job + ": " + describe(TestJobs.load(prepared), prepared.root()));
    }
    for (int seed = 1; seed <= 8; seed++) {
      var maze = TestJobs.resource("Maze", "" + seed);
      records.add("Maze " + seed + ": " + describe(TestJobs.load(maze), maze.root()));
    }
    String name = "runtime-" + Runtimes.JAVA + ".txt";
    Path seen = Files.write(TestJobs.ROOT.resolve("runtime/target/" + name), records);
    Path pinned = TestJobs.ROOT.resolve("runtime/src/test/resources/" + name);
    assertThat(pinned).as("a new version's records are in %s", seen).exists();
    assertThat(records).containsExactlyElementsOf(Files.readAllLines(pinned));
  }

  private static String describe(Program program, Task root) throws Exception {
    return TestJobs.with(
        program,
        _ -> {
          Hasher reports = Hasher.of("reports").add(root);
          SequentialRun.Result result =
              SequentialRun.run(program, root, Limits.STANDARD, TestJobs.SILENT);
          reports.add(TestHost.step(program, root, new Limits(20, Limits.STANDARD.taskFuel())));
          return "%d tasks, %d steps, %d fuel, bytes %s"
              .formatted(
                  result.tasks(),
                  result.steps(),
                  result.fuel(),
                  reports.add(result.outcome()).hash().hex().substring(0, 16));
        });
  }
}
