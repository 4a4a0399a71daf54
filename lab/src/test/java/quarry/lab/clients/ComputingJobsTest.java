package quarry.lab.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.cli.grid.Examples;
import quarry.lab.script.Recipe;
import quarry.lab.solvers.Solver;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.PlainRun;
import quarry.runtime.job.SequentialRun;

class ComputingJobsTest {
  @TempDir Path folder;

  private static Recipe recipe(String line) {
    List<String> words = List.of(line.split(" ", -1));
    return new Recipe(words.getFirst(), words.subList(1, words.size()), 0);
  }

  private JobPackage prepare(Recipe recipe) throws Exception {
    Path source = Examples.extract(recipe.example(), folder);
    return JobPackage.prepare(source, recipe.args(), List.of(), folder);
  }

  /** Solving throws if a job's tasks and its sequential program disagree. */
  @Test
  void eachRealJobGivesItsPlainProgramsAnswerInTheSandbox() throws Exception {
    List<Recipe> recipes =
        Stream.of(
                "Cubature 1e-4 5 1",
                "Funnel 3 300 50 1",
                "Align 3 70 1",
                "MergeSort 450001 1",
                "Euler 9000 3",
                "Bootstrap 1000 5 3 1",
                "Duel 9 7 3 1",
                "Tune 3 5 1000 1",
                "Outbreaks 20 100 5000 1",
                "Tsp 14 3",
                "Score 5 4 2",
                "Perft 9",
                "Workshop 8 5 1",
                "Reversi 11 1",
                "Lattice 5 4 10 1")
            .map(ComputingJobsTest::recipe)
            .toList();
    ComputingJobs jobs = new ComputingJobs(1, 2, folder);
    for (var job : jobs.solve(recipes).entrySet()) {
      assertThat(jobs.text(SequentialRun.run(prepare(job.getKey()), System.err).outcome()))
          .as("%s", job.getKey())
          .isEqualTo(job.getValue().result());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"Tsp 18 3", "Score 5 5 -", "Score 6 4 12", "Perft 9"})
  void aSolverGivesOneAnswerOnAnyNumberOfThreads(String line) {
    Recipe job = recipe(line);
    Solver alone = Solver.of(job.example(), job.args()).orElseThrow();
    Solver together = Solver.of(job.example(), job.args()).orElseThrow();
    try (ForkJoinPool pool = new ForkJoinPool(2)) {
      assertThat(pool.submit(() -> together.solve(true)).join()).isEqualTo(alone.solve(false));
    }
  }

  /** With a clock that counts its readings, each further diagonal must cost the same. */
  @Test
  void aWavefrontsCriticalPathGrowsWithItsSideAndNotItsArea() throws Exception {
    long[] spans = new long[3];
    for (int i = 0; i < spans.length; i++) {
      Recipe wavefront = recipe("Align " + 4 * (i + 1) + " 5 1");
      PlainRun.Clock clock =
          new PlainRun.Clock() {
            long time;

            @Override
            public long read() {
              return ++time;
            }

            @Override
            public void set(long then) {
              time = then;
            }
          };
      PlainRun.of(prepare(wavefront), wavefront.args()).run(clock);
      spans[i] = clock.read();
    }
    assertThat(spans[2] - spans[1]).isPositive().isEqualTo(spans[1] - spans[0]);
  }
}
