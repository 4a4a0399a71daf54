package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.kernel.Workers;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Mix;
import quarry.wire.Graph;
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
  @ExpectedToFail(
      value = "the task that comes back from a crashed peer is never the deepest again",
      withExceptions = AssertionError.class)
  void alsoAfterACrash() {
    for (int crashed = 0; crashed < 4; crashed++) {
      assertEnds(Shape.CHAIN, crashed);
      assertEnds(Shape.BINARY, crashed);
    }
  }

  private static void assertEnds(Shape needless, int crashed) {
    Grid grid = new Grid(1, Fleet.uniform(4));
    grid.forEveryHost(
        host -> host.machine().wrap(env -> env.withWorkers(joining(env.workers(), needless))));
    grid.start().newResearcher(0).submit(TOP, 1);
    grid.world().runFor(8_000);
    if (crashed >= 0) {
      grid.hosts().get(crashed).machine().crash();
    }

    assertThat(grid.finish(300_000)).isTrue();
  }

  private static Workers joining(Workers real, Shape needless) {
    Graph join = join(needless);
    return Misconduct.workers(
        real,
        (job, order, done) ->
            real.run(
                job,
                order,
                report ->
                    done.accept(
                        order.getTask().equals(TOP.root())
                            ? report.toBuilder().setGraph(join).build()
                            : report)));
  }

  private static Graph join(Shape needless) {
    Graph.Builder graph = Graph.newBuilder();
    Vertex.Builder all = Vertex.newBuilder().setKind(Vertex.Kind.ALL);
    for (int i = 0; i <= NEEDLESS; i++) {
      JobSpec part = i == 0 ? failingLate() : JobSpec.of(needless, 1 << 20, 150).withSalt(i);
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
