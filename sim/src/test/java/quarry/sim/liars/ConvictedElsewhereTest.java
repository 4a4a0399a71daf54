package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.history.Report;

/** A job's voters are caught in another job, so it has no specimen to test anyone on. */
class ConvictedElsewhereTest extends Outbreaks {
  @ParameterizedTest
  @ValueSource(longs = {1, 21, 41})
  void theStepsThatTheyAloneSignedAreDoneAgain(long seed) {
    firstSeed = seed;
    Order order = withAFalseCertificate(2000, 0.5);
    cured.addAll(pair);
    cured.addAll(others);
    runUntilDone(order, 0.8);
    convict(order, pair);

    assertThat(grid.finish(900_000)).isTrue();
    Report report = grid.report("elsewhere");
    assertThat(report.violations()).isEmpty();
    assertThat(report.number("withheld")).isZero();
    assertThat(order.books().discreditedUs()).isLessThan(order.answer().cpuUs() / 2);
  }

  @Test
  void aResultWhoseConvictsNeverMetIsNotWithheld() {
    grid.world()
        .network()
        .filter((from, to, message) ->
            !message.getWork().hasCheck()
                || !pair.containsAll(List.of(grid.hostOf(from), grid.hostOf(to))));
    Order order = submit(2000);
    assertThat(grid.finish(900_000)).isTrue();
    assertThat(order.chain().record().getEnd().getMotion().getOutcome().getVotersBelowList())
        .extracting(it -> it.getMachine())
        .containsAll(pair.stream().map(it -> it.machine().id().bytes()).toList());
    convict(order, pair);

    assertThat(grid.report("apart").number("withheld")).isZero();
  }

  @Test
  void aFalseResultIsWithheldOnceBothOfItsVotersAreConvicted() {
    Order order = withAFalseCertificate(2000, 0.5);
    cured.addAll(pair);
    cured.addAll(others);
    assertThat(grid.finish(900_000)).isTrue();
    convict(order, pair);

    assertThat(grid.report("late").number("withheld")).isEqualTo(1);
  }

  private void convict(Order order, List<Host> liars) {
    liars.forEach(liar -> Proofs.convictBeside(order.chain().job(), liar, grid));
    grid.world().runFor(3_000);
  }
}
