package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.lifecycle.BeforeContainer;
import net.jqwik.api.statistics.Statistics;
import quarry.model.Join;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;

/**
 * Random jobs give one outcome, however they are cut into steps and in whatever order those run.
 */
class DeterminismTest {
  private static Program maze;

  @BeforeContainer
  static void load() throws Exception {
    maze = TestJobs.load(TestJobs.resource("Maze", "1"));
  }

  @Property(tries = 300)
  void cutsNeverChangeAnOutcome(@ForAll long seed, @ForAll @IntRange(min = 2, max = 200) int calls)
      throws Exception {
    Outcome expected = run(seed, Limits.NO_INLINING);
    assertThat(run(seed, new Limits(calls, Limits.STANDARD.taskFuel()))).isEqualTo(expected);
    assertThat(run(seed, Limits.STANDARD)).isEqualTo(expected);
    Statistics.collect(expected.getKindCase());
    Statistics.coverage(seen -> {
      seen.check(Outcome.KindCase.VALUE).count(count -> count > 0);
      seen.check(Outcome.KindCase.FAILURE).count(count -> count > 0);
    });
  }

  /** Each step is cut by a clock that jumps about, and is then checked. */
  @Property(tries = 200)
  void clocksAndArrivalOrderNeverChangeAnOutcome(@ForAll long seed, @ForAll Random random)
      throws Exception {
    Outcome shuffled = TestJobs.with(maze, _ -> inRandomOrder(root(seed), random));
    assertThat(shuffled).isEqualTo(run(seed, Limits.STANDARD));
  }

  @Property(tries = 300)
  void aStepThatIsCarriedOnPassesItsCheck(@ForAll long seed, @ForAll Random random)
      throws Exception {
    List<StepReport> carried = TestJobs.with(maze, _ -> hosted(root(seed), random));
    for (int i = 1; i < carried.size(); i++) {
      Task begun = begunTask(carried.get(i - 1));
      StepReport report = carried.get(i);
      if (begun != null) {
        StepReport again =
            TestJobs.with(maze, _ -> check(begun, report.getCut(), report.getFuel()));
        assertThat(again).isEqualTo(untimed(report));
      }
    }
    Statistics.collect(carried.size() > 1);
    Statistics.coverage(seen -> seen.check(true).percentage(percent -> percent > 10));
  }

  @Property(tries = 100)
  void aCheckRepeatsWhateverItsCutAndItsBound(
      @ForAll long seed,
      @ForAll @Size(max = 9) byte[] cut,
      @ForAll @IntRange(min = -1, max = 2_000_000) int maxFuel)
      throws Exception {
    Function<Program, StepReport> check = _ -> check(root(seed), ByteString.copyFrom(cut), maxFuel);
    StepReport first = TestJobs.with(maze, check);
    assertThat(first).isEqualTo(TestJobs.with(maze, check));
  }

  private static Task root(long seed) {
    try {
      return maze.root(maze.code().mainClass().getConstructor(long.class).newInstance(seed));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Maze has changed", e);
    }
  }

  private static Outcome run(long seed, Limits limits) throws Exception {
    return TestJobs.with(maze, _ -> SequentialRun.run(maze, root(seed), limits, TestJobs.SILENT))
        .outcome();
  }

  private static List<StepReport> hosted(Task task, Random random) {
    int mostNanos = 1_000_000 << random.nextInt(11);
    StepOrder.Builder order = TestHost.order(task).setEager(random.nextBoolean());
    return TestHost.run(maze, order, () -> random.nextInt(mostNanos));
  }

  private static StepReport check(Task task, ByteString cut, long maxFuel) {
    StepOrder.Builder order = TestHost.order(task).setCut(cut).setMaxFuel(maxFuel);
    List<StepReport> reports = TestHost.run(maze, order, () -> 1_000_000_000);
    assertThat(reports).hasSize(1);
    return untimed(reports.getFirst());
  }

  private static StepReport untimed(StepReport report) {
    return report.toBuilder().clearCpuMicros().clearSpanMicros().clearBegun().build();
  }

  /** Null if the graph does not need it. */
  private static Task begunTask(StepReport report) {
    Task[] started = new Task[report.getGraph().getVerticesCount()];
    var _ = new Join(report.getGraph(), (vertex, task) -> started[vertex] = task);
    return started[report.getBegun()];
  }

  /** Also runs tasks that are no longer needed, as a grid does before it hears so. */
  private static Outcome inRandomOrder(Task root, Random order) {
    StepReport report = hosted(root, order).getFirst();
    assertThat(check(root, report.getCut(), report.getFuel())).isEqualTo(untimed(report));
    if (report.hasOutcome()) {
      return report.getOutcome();
    }
    record Ready(int vertex, Task task) {}
    List<Ready> ready = new ArrayList<>();
    Graph graph = report.getGraph();
    Join join = new Join(graph, (vertex, task) -> ready.add(new Ready(vertex, task)));
    while (!ready.isEmpty()) {
      Ready next = ready.remove(order.nextInt(ready.size()));
      join.resolve(next.vertex, inRandomOrder(next.task, order));
    }
    return join.result();
  }
}
