package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import quarry.model.Join;
import quarry.model.ReadyTasks;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.TestJobs;
import quarry.runtime.oracle.Runs;
import quarry.runtime.search.Memory;
import quarry.wire.Lead;
import quarry.wire.Outcome;
import quarry.wire.StepReport;
import quarry.wire.Task;

/** Searches and shared tasks keep what makes them small. */
class SearchMemoryTest {
  /**
   * The best solution cuts 2^40 nodes down to 2^15. So many levels of dead ends come before it. The
   * kinds are the start, a dead end, the solution, a poor line and the way to the solution.
   */
  private static final String PUZZLE =
      """
      public record Job(int levels) implements Task<Double> {
        record Line(int moves, int kind) {}

        record Puzzle(int levels) implements BranchAndBound<Line> {
          public double bound(Line line) { return line.kind == 1 || line.kind == 4 ? 0 : line.moves; }
          public boolean isSolution(Line line) { return line.kind == 2 || line.moves == 40; }
          public List<Line> branches(Line line) {
            if (line.kind == 0) return List.of(new Line(0, 4), new Line(1, 3));
            if (line.kind == 4 && line.moves == levels) return List.of(new Line(15, 2));
            if (line.kind == 4) return List.of(new Line(line.moves + 1, 1), new Line(line.moves + 1, 4));
            Line longer = new Line(line.moves + 1, line.kind);
            return line.kind == 1 && line.moves == levels ? List.of() : List.of(longer, longer);
          }
        }

        public Step<Double> run() {
          return Step.minimum(new Puzzle(levels), new Line(0, 0)).then(it -> Step.done(it.get().cost()));
        }
      }
      """;

  private final List<Lead> leads = new ArrayList<>();
  private boolean keepsLeads;
  private long tasks;

  @Test
  void aPartKeepsItsBoundOnAWorkerThatHasForgottenEverything() throws Exception {
    assertThat(solve(TestJobs.source(PUZZLE, "0"), true)).isEqualTo(15.0);
  }

  /** Peers keep a part's lead with its outcome. */
  @Test
  void andOneThatAnEarlierPartFoundLater() throws Exception {
    keepsLeads = true;
    assertThat(solve(TestJobs.source(PUZZLE, "15"), true)).isEqualTo(15.0);
  }

  @Test
  void aTaskThatIsSharedAndCheckedIsShared() throws Exception {
    JobPackage job =
        TestJobs.source(
            """
            public record Job() implements Task<Long> {
              record Fib(int n, long[] first) implements SharedTask<Long>, CheckedTask<Long, Void> {
                public Step<Witnessed<Long, Void>> solve() {
                  if (n < 2) return Step.done(new Witnessed<>(first[n], null));
                  return Step.all(List.of(new Fib(n - 1, first), new Fib(n - 2, first)))
                      .then(v -> Step.done(new Witnessed<>(v.get(0) + v.get(1), null)));
                }

                public boolean check(Long value, Void none) { return false; }
              }

              public Step<Long> run() { return Step.forward(new Fib(60, new long[] {0, 1})); }
            }
            """);
    assertThat(solve(job, false)).isEqualTo(1_548_008_755_920L);
    Runs runs = Runs.of(job.jar(), new Runs.Ways(List.of(), 2, false));
    assertThat(runs.otherwise()).isEmpty();
  }

  @Test
  void tasksWithEqualHashSetsAreShared() throws Exception {
    JobPackage job =
        TestJobs.source(
            """
            public record Job() implements Task<Long> {
              record Orders(Set<Integer> used) implements SharedTask<Long> {
                public Step<Long> run() {
                  List<Orders> next = new ArrayList<>();
                  for (int i = 0; i < 10; i++) {
                    Set<Integer> more = new HashSet<>(used);
                    if (more.add(i) && !Set.of(Set.of(-1)).contains(more)) next.add(new Orders(more));
                  }
                  return next.isEmpty()
                      ? Step.done(1L)
                      : Step.all(next).then(v -> Step.done(v.stream().mapToLong(it -> it).sum()));
                }
              }

              public Step<Long> run() { return Step.forward(new Orders(new HashSet<>())); }
            }
            """);
    assertThat(solve(job, false)).isEqualTo(3_628_800L);
  }

  private Object solve(JobPackage job, boolean forgets) throws Exception {
    return TestJobs.answerOf(
        TestJobs.<Outcome>with(TestJobs.load(job), it -> solve(it, job.root(), forgets)));
  }

  private Outcome solve(Program program, Task task, boolean forgets) {
    Program worker = forgets ? program.with(new Memory()) : program;
    StepReport report =
        TestHost.run(
                worker, TestHost.order(task).setEager(forgets).addAllLeads(leads), () -> 5_000_000)
            .getFirst();
    tasks += report.getTasks();
    assertThat(tasks).as("tasks and visits").isLessThan(500_000);
    if (report.hasOutcome()) {
      if (keepsLeads && report.hasLead()) {
        leads.add(report.getLead());
      }
      return report.getOutcome();
    }
    ReadyTasks ready = new ReadyTasks();
    Join join = new Join(report.getGraph(), ready);
    while (join.result() == null) {
      Map.Entry<Integer, Task> next = ready.takeFirst();
      join.resolve(next.getKey(), solve(program, next.getValue(), forgets));
    }
    return Objects.requireNonNull(join.result());
  }
}
