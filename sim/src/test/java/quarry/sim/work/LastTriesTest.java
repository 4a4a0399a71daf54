package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.model.Attempts;
import quarry.model.Join;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.Graph;
import quarry.wire.StepReport;
import quarry.wire.Vertex;

/** Jobs whose leaves need 4 GiB. All times are simulated. */
class LastTriesTest {
  @ParameterizedTest
  @CsvSource({
    "8, BINARY, 1, 1",
    "8, BINARY, 1, 0",
    "2, BINARY, 3, 1",
    "16, BINARY, 40, 2",
    "8, WIDE, 500, 1",
    "40, BINARY, 6, 1"
  })
  void aJobWhoseTaskKillsEveryWorkerFails(int peers, Shape shape, int leaves, int collusion) {
    Grid grid = hungry(peers, 2048);
    Order order = grid.newResearcher(0).submit(JobSpec.of(shape, leaves, 200), collusion);

    assertThat(grid.world().runUntil(order::isClosed, 900_000)).isTrue();
    assertThat(order.chain().outcome().getFailure().getKind()).isEqualTo(Attempts.NO_MEMORY);
  }

  /** So many deaths make the tasks' hosts change often. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aNewHostDoesNotStartTheSixMinutesAgain(int seed) {
    Grid grid = hungry(seed, 8, 2048);
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, 500, 200), 1);

    assertThat(grid.world().runUntil(order::isClosed, 480_000)).isTrue();
    assertThat(order.tookMs()).isGreaterThan(360_000);
  }

  /** A liar can do no more than the one machine that is large enough to say so. */
  @Test
  void smallMachinesAndOneMemberCannotFailIt() {
    Grid grid = hungry(8, 1024);
    grid.hosts().getFirst().machine().heap().setMib(2048);
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 3, 200), 1);
    assertThat(grid.world().runUntil(order::isClosed, 2_400_000)).isFalse();

    grid.hosts().subList(1, 8).forEach(it -> it.machine().heap().setMib(8192));
    assertThat(grid.finish(1_800_000)).isTrue();
    assertThat(grid.report("last tries").violations()).isEmpty();
  }

  @Test
  void aFullStackFailsItOnSmallMachinesToo() {
    Grid grid = Grid.fast(1, Fleet.uniform(4));
    StepReport overflow = StepReport.newBuilder().setTrouble("stack").setFatal(true).build();
    grid.forEveryHost(host -> Misconduct.changeReports(host, _ -> overflow));
    grid.start().hosts().forEach(it -> it.machine().heap().setMib(512));
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 2, 50), 1);

    assertThat(grid.world().runUntil(order::isClosed, 900_000)).isTrue();
    assertThat(order.chain().outcome().getFailure().getKind()).isEqualTo(Attempts.NO_MEMORY);
  }

  @Test
  void deathsThatAreNotTheTasksDoingNeverFailIt() {
    Grid grid = Grid.fast(1, Fleet.uniform(4));
    StepReport death = StepReport.newBuilder().setTrouble("killed").build();
    grid.forEveryHost(host ->
        Misconduct.changeReports(host, it -> grid.world().nowMs() < 1_000_000 ? death : it));
    grid.start().newResearcher(0).submit(JobSpec.of(Shape.BINARY, 2, 50), 1);
    assertThat(grid.finish(1_800_000)).isTrue();
    assertThat(grid.report("last tries").violations()).isEmpty();
  }

  /** Each step dies in work that it need not do, which only a wary host leaves out. */
  @Test
  void aStepThatHasKilledAWorkerIsSoonTriedAsAWaryOne() {
    Grid grid = Grid.fast(1, Fleet.uniform(8));
    StepReport death = StepReport.newBuilder().setTrouble("heap").setFatal(true).build();
    grid.forEveryHost(host ->
        Misconduct.wrapWorkers(
            host,
            env ->
                (job, step, done) ->
                    env.workers()
                        .run(
                            job,
                            step,
                            it -> done.accept(step.getWary() || step.hasMaxFuel() ? it : death))));
    Order order = grid.start().newResearcher(0).submit(JobSpec.of(Shape.BINARY, 3, 200), 1);

    assertThat(grid.world().runUntil(order::isClosed, 120_000)).isTrue();
    assertThat(order.chain().outcome().hasValue()).isTrue();
  }

  @Test
  void aResumedJobDoesNotInheritTheFailure() {
    Grid grid = hungry(8, 2048);
    Researcher researcher = grid.newResearcher(0);
    Order failed = researcher.submit(JobSpec.of(Shape.BINARY, 3, 200), 1);
    assertThat(grid.world().runUntil(failed::isClosed, 900_000)).isTrue();
    grid.hosts().forEach(it -> it.machine().heap().setMib(8192));
    Order resumed = researcher.needing(4096).resume(failed, 1, true);
    assertThat(grid.world().runUntil(resumed::isClosed, 60_000)).isTrue();
    assertThat(resumed.chain().outcome().hasValue()).isTrue();
  }

  @Test
  void noAttemptMakesAValueOfItEvenBehindAnotherFailure() {
    Graph.Builder graph = Graph.newBuilder();
    for (String kind : List.of("java.lang.Error", Attempts.NO_MEMORY)) {
      graph.addVerticesBuilder().getOutcomeBuilder().getFailureBuilder().setKind(kind);
    }
    graph.addVerticesBuilder().setKind(Vertex.Kind.ANY).addInputs(0).addInputs(1);
    graph.addVerticesBuilder().setKind(Vertex.Kind.ATTEMPT).addInputs(2);
    assertThat(new Join(graph.build(), (_, _) -> {}).result().getFailure().getKind())
        .isEqualTo(Attempts.NO_MEMORY);
  }

  private static Grid hungry(int peers, int heapMib) {
    return hungry(1, peers, heapMib);
  }

  private static Grid hungry(int seed, int peers, int heapMib) {
    Grid grid = Grid.fast(seed, Fleet.uniform(peers)).start();
    grid.hosts().forEach(it -> it.machine().heap().setMib(heapMib));
    grid.hosts().forEach(it -> it.machine().heap().setAppetite(_ -> 4096));
    return grid;
  }
}
