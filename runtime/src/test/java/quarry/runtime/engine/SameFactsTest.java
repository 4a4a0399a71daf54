package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quarry.runtime.ChildJvm;
import quarry.runtime.job.TestJobs;
import quarry.runtime.search.Memory;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;

/**
 * Generated searches and shared tasks give the same facts whatever form their states take, with any
 * secret and any cut, and whether or not the JVM has compiled them.
 */
class SameFactsTest {
  private static final int SEEDS = Integer.getInteger("facts.seeds", 240);
  private static final String ROOT = "-Dquarry.root=" + TestJobs.ROOT;
  private static final List<String> COLD = List.of(ROOT, "-XX:CompileCommand=exclude,Guises*::*");
  private static final List<String> COMPILED = List.of(ROOT, "-XX:CompileThresholdScaling=0.1");

  private record Fact(StepOrder check, StepReport report) {}

  @Test
  void everyWorkerFindsTheSame() throws Exception {
    Program program = load();
    List<Fact> facts = new ArrayList<>();
    Set<Outcome> outcomes = new HashSet<>();
    for (int seed = -1; seed < SEEDS; seed++) {
      Outcome plain = SearchTest.alone(program.with(new Memory()), root(program, seed, false));
      Task root = root(program, seed, true);
      assertThat(SearchTest.alone(program.with(new Memory()), root))
          .as("seed %d", seed)
          .isEqualTo(plain);
      boolean merges = seed < 0;
      Crowd crowd = new Crowd(program, seed, merges ? 100_000 : 150_000_000).withoutLiars();
      crowd.watcher = (task, report) -> facts.add(new Fact(check(task, report), report));
      Outcome together =
          TestJobs.with(program, _ -> merges ? crowd.solveMerged(root) : crowd.solve(root));
      assertThat(together).as("seed %d", seed).isEqualTo(plain);
      outcomes.add(plain);
    }
    assertThat(outcomes).hasSizeGreaterThan(20);
    assertThat(facts).anyMatch(it -> it.check.getTask().getBody().byteAt(0) == Body.MERGED_RUN);

    Path folder = TestJobs.newFolder();
    try (OutputStream out = Files.newOutputStream(folder.resolve("facts"))) {
      for (Fact fact : facts) {
        fact.check.writeDelimitedTo(out);
        fact.report.writeDelimitedTo(out);
      }
    }
    for (List<String> flags : List.of(COLD, COMPILED)) {
      assertThat(ChildJvm.run(flags, Checker.class, folder.toString()))
          .contains(facts.size() + " agree");
    }
  }

  /** Which NaN a sum gives depends on the compiler and the processor. */
  @Test
  void tasksThatDifferOnlyInTheirKindOfNanAreOne() throws Exception {
    Program program = load();
    List<Integer> sizes = new ArrayList<>();
    for (boolean disguised : List.of(false, true)) {
      StepOrder.Builder order = TestHost.order(root(program, -1, disguised)).setCut(Merging.CUT);
      StepReport merged =
          TestJobs.with(program, _ -> TestHost.run(program, order, () -> 0).getFirst());
      sizes.add(Level.sizeOf(merged.getCut().substring(Merging.CUT.size())));
    }
    assertThat(sizes.getLast()).isPositive().isEqualTo(sizes.getFirst());
  }

  private static Program load() throws Exception {
    return TestJobs.load(TestJobs.resource("Guises", "0", "false"));
  }

  private static StepOrder check(Task task, StepReport report) {
    return TestHost.order(task).setCut(report.getCut()).setMaxFuel(report.getFuel()).build();
  }

  private static Task root(Program program, int seed, boolean disguised) throws Exception {
    return TestJobs.with(
        program, _ -> program.root(TestJobs.record(program, "Guises", seed, disguised)));
  }

  /** Checks a folder's facts in a JVM of its own. */
  static final class Checker {
    private Checker() {}

    static void main(String[] folder) throws Exception {
      try (InputStream in = Files.newInputStream(Path.of(folder[0], "facts"))) {
        List<Fact> facts = new ArrayList<>();
        for (StepOrder check; (check = StepOrder.parseDelimitedFrom(in)) != null; ) {
          facts.add(new Fact(check, StepReport.parseDelimitedFrom(in)));
        }
        Program program = load();
        long agreed =
            TestJobs.with(program, _ -> facts.stream().filter(it -> agrees(program, it)).count());
        System.out.println(agreed + " agree");
      }
    }

    private static boolean agrees(Program program, Fact fact) {
      StepReport again = TestHost.run(program, fact.check.toBuilder(), () -> 0).getFirst();
      return again.getOutcome().equals(fact.report.getOutcome())
          && again.getGraph().equals(fact.report.getGraph());
    }
  }
}
