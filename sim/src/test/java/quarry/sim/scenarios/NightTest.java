package quarry.sim.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quarry.sim.history.Report;

class NightTest {
  /** The fewest of which 5% fill a committee. */
  private static final Settings PEERS = new Settings(160, 1);

  @Test
  void jobsOutlastTheNightAndNoPretenderKeepsThem() {
    Report report =
        Night.run("night", PEERS, true, new Night.Hours(10_000, 10_000, 5000, 20_000, 20));
    assertThat(report.violations()).isEmpty();
    assertThat(report.number("jobs")).isGreaterThan(50);
    assertThat(report.number("jobs_that_waited_for_keepers")).isZero();
    assertThat(report.number("jobs_kept_by_two_pretenders")).isZero();
  }
}
