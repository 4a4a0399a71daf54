package quarry.sim.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import quarry.sim.faults.Misconduct;
import quarry.sim.history.Report;

class LiarDelayTest {
  @Test
  void measuresAHoarderInAndOutOfTheFirstSeat() {
    Report report = LiarDelay.run(new Settings(10, 1), Map.of("hoarder", Misconduct::hoard));

    assertThat(report.violations()).isEmpty();
    assertThat(report.number("runs_as_first_keeper")).as("once for each job").isEqualTo(5);
    assertThat(report.number("most_added_over_bound")).isPositive();
  }
}
