package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.core.facts.Conviction;
import quarry.core.job.Job;
import quarry.model.Malformed;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.history.Report;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.liars.Cast;
import quarry.sim.liars.Lie;
import quarry.sim.liars.Proofs;
import quarry.wire.Acquittal;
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

  @Test
  void aProofThatComesAfterTheEndDoesNotCountEither() {
    Grid grid = withEachMachineDiffering();
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 1, 200), 1);
    assertThat(grid.finish(120_000)).isTrue();
    Proofs.convictIn(order.chain().job(), grid.hosts().getLast(), grid);
    grid.world().runFor(10_000);

    assertThat(grid.hosts()).allMatch(it -> convictionsAt(it).isEmpty());
  }

  /** The board keeps one proof for a liar and a researcher, and a later hour's ranks higher. */
  @Test
  void aLiarCannotTradeATrueProofForOneThatLapses() {
    Grid grid = withEachMachineDiffering();
    Host liar = grid.hosts().getLast();
    grid.hosts().forEach(it -> it.peer().work().setSlots(0));
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 1, 200), 1);
    assertThat(grid.world().runUntil(order::isSaved, 20_000)).isTrue();
    Job job = order.chain().job();
    Proofs.convictBeside(job, liar, grid);
    grid.world().runFor(3_600_000);
    List<Conviction> truth = convictionsAt(grid.hosts().getFirst());
    Proofs.convictIn(job, liar, grid);
    grid.world().runFor(5_000);
    assertThat(convictionsAt(grid.hosts().getFirst())).hasSize(1).isNotEqualTo(truth);
    grid.hosts().forEach(it -> it.peer().work().setSlots(1));
    assertThat(grid.finish(120_000)).isTrue();
    grid.world().runFor(10_000);

    assertThat(grid.hosts()).allMatch(it -> convictionsAt(it).equals(truth));
  }

  @Test
  void norShedOneByTheEndOfAnotherJobOrOfOneThatRepeats() {
    Grid grid = withEachMachineDiffering();
    Researcher researcher = grid.newResearcher(0);
    Order odd = researcher.submit(JobSpec.of(Shape.BINARY, 1, 200), 1);
    assertThat(grid.finish(120_000)).isTrue();
    Order cancelled = researcher.submit(JobSpec.of(Shape.BINARY, 1, 600_000), 1);
    cancelled.whenSaved(cancelled::cancel);
    assertThat(grid.finish(120_000)).isTrue();
    Host honest = grid.hosts().getFirst();
    Proofs.convictIn(cancelled.chain().job(), grid.hosts().getLast(), grid);
    Conviction proof = convictionsAt(honest).getFirst();

    for (Order shown : List.of(odd, cancelled)) {
      var news = Acquittal.newBuilder().setRecord(shown.chain().record()).setProof(proof.proof());
      var board = honest.peer().membership().bulletins();
      assertThatThrownBy(() -> board.publish("acquittals", news.build().toByteString()))
          .isInstanceOf(Malformed.class);
    }
    grid.world().runFor(10_000);
    assertThat(grid.hosts()).allMatch(it -> convictionsAt(it).equals(List.of(proof)));
  }

  private static Grid withEachMachineDiffering() {
    Grid grid = new Grid(1, Fleet.uniform(12));
    grid.forEveryHost(host -> differ(host, host.machine().index()));
    return grid.start();
  }

  private static List<Conviction> convictionsAt(Host host) {
    return host.peer().work().lies().convictions();
  }

  /**
   * The kind of each seed's failure. No seed may have anyone shunned beyond that researcher, or
   * after the end.
   */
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
      grid.world().runFor(30_000);
      assertThat(grid.hosts()).as("seed %d", seed).allMatch(it -> convictionsAt(it).isEmpty());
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
