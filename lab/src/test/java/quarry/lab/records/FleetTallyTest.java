package quarry.lab.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import quarry.lab.script.RealScenario;
import quarry.lab.script.Recipe;
import quarry.lab.script.Setup;
import quarry.sim.history.Report;
import quarry.sim.scenarios.fleet.FleetOptions;

class FleetTallyTest {
  private static final FleetOptions OPTIONS =
      FleetOptions.lasting(60_000).leavingOut(Set.of(FleetOptions.Ingredient.LIARS));

  private final Setup setup =
      new Setup(
          "fleet", 40, 1, 1, 1, 60_000, true, Recipe.tree("wide", 1, 1), null, false, OPTIONS);
  private final FleetTally tally = new FleetTally(RealScenario.FLEET.write(setup), OPTIONS, 1);

  @Test
  void aThirdRunOfATaskIsNoGoodput() {
    for (int peer = 0; peer < 3; peer++) {
      tally.add(peer, 20_000, new Entry.Leaf(0, 7, 9_000_000));
    }
    assertThat(report().number("goodput_while_full")).isEqualTo(9.0 / 45);
  }

  @Test
  void aPaceIsForADayAwakeAndInputsCountOnlyTowardsTheCap() {
    for (int second = 30; second < 40; second++) {
      tally.add(39, 1000L * second, new Entry.Traffic(0, 1 << 16, 1 << 15, 10));
      tally.add(0, 1000L * second, new Entry.Traffic(0, 1 << 20, 0, 10));
    }
    tally.add(38, 30_000, new Entry.Traffic(0, 1 << 20, 0, 10));
    Report report = report();
    assertThat(report.spread("volunteer_mb_per_day").max()).isEqualTo(86_400 / 32.0);
    assertThat(report.number("capped_peers")).isEqualTo(1);
    assertThat(report.number("peers_measured")).isEqualTo(2);
  }

  private Report report() {
    Report report = new Report("fleet", 40, 1);
    tally.addTo(report, (fromMs, toMs) -> (double) (toMs - fromMs));
    return report;
  }
}
