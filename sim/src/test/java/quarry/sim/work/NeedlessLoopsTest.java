package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.kernel.TimedStep;
import quarry.core.kernel.Workers;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Mix;
import quarry.wire.Graph;
import quarry.wire.StepOrder;
import quarry.wire.Vertex;

/** A join's left task is a tree that fails late. Those to its right have days of short steps. */
class NeedlessLoopsTest {
  private static final int LEAVES = 64;
  private static final int NEEDLESS = 12;
  private static final JobSpec TOP = JobSpec.of(Shape.CHAIN, 1, 1);

  @ParameterizedTest
  @CsvSource({"CHAIN", "BINARY"})
  void theFailureComes(Shape needless) {
    assertEnds(needless, -1);
  }

  @Test
  void alsoAfterACrash() {
    for (int crashed = 0; crashed < 4; crashed++) {
      assertEnds(Shape.CHAIN, crashed);
      assertEnds(Shape.BINARY, crashed);
    }
  }

  /** No core is ever idle for its backup, and its lender is busy with the needless tasks' parts. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void alsoIfTheFailingTasksFirstHolderHangs(long seed) {
    Grid grid = new Grid(seed, Fleet.uniform(4));
    JobSpec failing = JobSpec.of(Shape.FAILING, 1, 300);
    Graph join = join(List.of(JobSpec.of(Shape.BINARY, 1, 3000), failing), Shape.BINARY, 2);
    AtomicBoolean hasHung = new AtomicBoolean();
    start(
        grid,
        join,
        order -> order.getTask().equals(join.getVertices(1).getTask()) && !hasHung.getAndSet(true));

    assertThat(grid.finish(100_000)).isTrue();
    assertThat(hasHung).isTrue();
  }

  private static void assertEnds(Shape needless, int crashed) {
    Grid grid = new Grid(1, Fleet.uniform(4));
    start(grid, join(List.of(failingLate()), needless, NEEDLESS), _ -> false);
    grid.world().runFor(8_000);
    if (crashed >= 0) {
      grid.hosts().get(crashed).machine().crash();
    }

    assertThat(grid.finish(300_000)).isTrue();
  }

  private static void start(Grid grid, Graph join, Predicate<StepOrder> hangs) {
    grid.forEveryHost(
        host -> host.machine().wrap(env -> env.withWorkers(joining(env.workers(), join, hangs))));
    grid.start().newResearcher(0).submit(TOP, 1);
  }

  private static Workers joining(Workers real, Graph join, Predicate<StepOrder> hangs) {
    return Misconduct.workers(
        real,
        (job, order, done) ->
            hangs.test(order)
                ? new TimedStep(() -> {})
                : real.run(
                    job,
                    order,
                    report ->
                        done.accept(
                            order.getTask().equals(TOP.root())
                                ? report.toBuilder().setGraph(join).build()
                                : report)));
  }

  private static Graph join(List<JobSpec> needed, Shape needless, int count) {
    Graph.Builder graph = Graph.newBuilder();
    Vertex.Builder all = Vertex.newBuilder().setKind(Vertex.Kind.ALL);
    for (int i = 0; i < needed.size() + count; i++) {
      JobSpec part =
          i < needed.size() ? needed.get(i) : JobSpec.of(needless, 1 << 20, 150).withSalt(i);
      all.addInputs(i);
      graph
          .addVerticesBuilder()
          .setKind(Vertex.Kind.SPAWN)
          .setTask(part.root().toBuilder().setDepth(1));
    }
    return graph.addVertices(all).build();
  }

  private static JobSpec failingLate() {
    long salt =
        LongStream.iterate(0, it -> it + 1)
            .filter(it -> isLate(Mix.of(it, -1)) && isLate(Mix.of(it, -2)))
            .findFirst()
            .orElseThrow();
    return JobSpec.of(Shape.FAILING, LEAVES, 300).withSalt(salt);
  }

  private static boolean isLate(long mark) {
    return Math.floorMod(mark, LEAVES) >= LEAVES - 4;
  }
}
