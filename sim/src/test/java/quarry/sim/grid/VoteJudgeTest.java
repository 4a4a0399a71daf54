package quarry.sim.grid;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.sim.faults.Misconduct;
import quarry.sim.history.Report;
import quarry.sim.history.Violation;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.scenarios.Liars;
import quarry.sim.scenarios.Settings;
import quarry.sim.world.Machine;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Vertex;

/** The controls: a peer that counts as honest signs what is false, and the job is still right. */
class VoteJudgeTest {
  private final Grid grid = new Grid(1, Fleet.uniform(12));
  private final Machine broken = grid.hosts().getLast().machine();

  @Test
  void judgesHostsAndCheckersAndFindsNothingOnASoundGrid() {
    Report report = play();
    assertThat(report.violations()).isEmpty();
    assertThat(report.number("votes_judged")).isGreaterThan(100);
  }

  @ParameterizedTest(name = "as a checker: {0}")
  @ValueSource(booleans = {false, true})
  void catchesAFalseOutcome(boolean asChecker) {
    change((order, report) ->
        order.hasMaxFuel() == asChecker && report.hasOutcome()
            ? report.toBuilder()
                .setOutcome(
                    Outcome.newBuilder()
                        .setValue(Misconduct.falsify(report.getOutcome().getValue(), 1)))
                .build()
            : report);
    assertOnlyTheBrokenVoteFalsely(play());
  }

  @Test
  void catchesAGraphThatComesToSomethingElse() {
    change((_, report) -> {
      StepReport.Builder swapped = report.toBuilder();
      for (int v = 0; v < report.getGraph().getVerticesCount(); v++) {
        Vertex vertex = report.getGraph().getVertices(v);
        List<Integer> inputs = vertex.getInputsList().reversed();
        swapped
            .getGraphBuilder()
            .setVertices(v, vertex.toBuilder().clearInputs().addAllInputs(inputs));
      }
      return swapped.build();
    });
    assertOnlyTheBrokenVoteFalsely(play());
  }

  @Test
  void doesNotBlameVotersWhomALargerBlocHasMisled() {
    assertThat(Liars.largerBloc(new Settings(24, 1)).violations())
        .extracting(Violation::kind)
        .containsOnly(Violation.Kind.WRONG);
  }

  private void assertOnlyTheBrokenVoteFalsely(Report report) {
    assertThat(report.violations())
        .anyMatch(it -> it.kind() == Violation.Kind.FALSE_VOTE)
        .allMatch(it ->
            it.kind() == Violation.Kind.FALSE_VOTE
                ? it.id().equals(broken.toString())
                : it.kind() == Violation.Kind.HONEST_PEERS_SHUNNED
                    && it.id().equals(broken.identity().toString()));
  }

  private void change(BiFunction<StepOrder, StepReport, StepReport> change) {
    broken.wrap(env ->
        env.withWorkers(
            Misconduct.workers(
                env.workers(),
                (job, order, done) ->
                    env.workers().run(job, order, it -> done.accept(change.apply(order, it))))));
  }

  private Report play() {
    grid.judgeVotes();
    grid.start().newResearcher(0).submit(JobSpec.of(Shape.BINARY, 256, 200), 1);
    assertThat(grid.finish(600_000)).isTrue();
    return grid.report("control");
  }
}
