package quarry.sim.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quarry.sim.faults.Misconduct;
import quarry.sim.history.Report;
import quarry.sim.liars.Cast;
import quarry.sim.liars.Lie;

class LiarDelayTest {
  @Test
  void measuresAHoarderInAndOutOfTheFirstSeat() {
    Report report = LiarDelay.run(new Settings(10, 1), Map.of("hoarder", Misconduct::hoard));

    assertThat(report.violations()).isEmpty();
    assertThat(report.number("runs_as_first_keeper")).as("once for each job").isEqualTo(5);
    assertThat(report.number("most_added_over_bound")).isPositive();
  }

  @Test
  void aFloodOfChecksStaysWithinTheBound() {
    Report report =
        LiarDelay.run(
            new Settings(16, 1), Map.of("flood", host -> Cast.alone(host, Lie.ENDLESS_CHECKS, 0)));

    assertThat(report.violations()).isEmpty();
    assertThat((List<?>) report.toMap().get("over_bound"))
        .as("a first keeper also costs the time to replace the root's holder")
        .allMatch(run -> run.toString().contains("first keeper"));
  }
}
