package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.history.Report;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.liars.Cast;
import quarry.sim.liars.Lie;
import quarry.wire.Outcome;

/** A job whose results depend on the machine fails for that reason, and no other job does. */
class UnrepeatableTest {
  private static final int SEEDS = 3;

  @ParameterizedTest
  @CsvSource({"8, 1", "8, 200", "100, 1"})
  void aJobThatGivesEachMachineAnotherAnswerFails(int peers, int leaves) {
    assertThat(failures(peers, leaves, 1, SEEDS, host -> host.machine().index()))
        .containsOnly("unrepeatable");
  }

  @ParameterizedTest
  @CsvSource({"8, 1, 20", "16, 0, 10", "16, 1, 20", "16, 2, 10", "24, 3, 10", "100, 1, 3"})
  void aJobWithTwoAnswersFails(int peers, int collusion, int seeds) {
    assertThat(failures(peers, 200, collusion, seeds, host -> host.machine().index() % 2))
        .containsOnly("unrepeatable");
  }

  @ParameterizedTest
  @CsvSource({"8, 1", "8, 3", "8, 4", "16, 6"})
  void liarsWhoDisagreeCannotMakeAJobFailSo(int peers, int liars) {
    for (int seed = 1; seed <= SEEDS; seed++) {
      Grid grid = new Grid(seed, Fleet.uniform(peers));
      grid.pick(liars, _ -> true).forEach(host -> Cast.alone(host, Lie.ALWAYS_WRONG, 0));
      grid.start().newResearcher(0).submit(JobSpec.of(Shape.BINARY, 64, 200), 1);
      grid.finish(600_000);

      Report report = grid.report("test");
      assertThat(report.violations()).as("seed %d", seed).isEmpty();
      assertThat(report.number("lies_told")).isPositive();
      assertThat(report.number("honest_peers_shunned")).isZero();
    }
  }

  /** The kind of each seed's failure. No seed may have anyone shunned beyond that researcher. */
  private static List<String> failures(
      int peers, int leaves, int collusion, int seeds, ToLongFunction<Host> quirk) {
    List<String> kinds = new ArrayList<>();
    for (int seed = 1; seed <= seeds; seed++) {
      Grid grid = new Grid(seed, Fleet.uniform(peers));
      grid.forEveryHost(host -> differ(host, quirk.applyAsLong(host)));
      Order order =
          grid.start().newResearcher(0).submit(JobSpec.of(Shape.BINARY, leaves, 200), collusion);

      assertThat(grid.finish(120_000)).as("seed %d ends", seed).isTrue();
      kinds.add(order.chain().outcome().getFailure().getKind());
      for (Host host : grid.hosts()) {
        assertThat(grid.hosts())
            .allMatch(other -> host.machine().env().trust().reliesOn(other.machine().identity()));
      }
    }
    return kinds;
  }

  private static void differ(Host host, long quirk) {
    Misconduct.changeReports(
        host,
        report ->
            report.getOutcome().hasValue()
                ? report.toBuilder()
                    .setOutcome(
                        Outcome.newBuilder()
                            .setValue(Misconduct.falsify(report.getOutcome().getValue(), quirk)))
                    .build()
                : report);
  }
}
