package quarry.lab.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quarry.lab.script.RealScenario;
import quarry.lab.script.Recipe;
import quarry.lab.script.Setup;
import quarry.model.Hash;
import quarry.sim.history.History;
import quarry.sim.history.Report;
import quarry.sim.scenarios.fleet.FleetOptions;

class FleetTallyTest {
  private static final FleetOptions OPTIONS =
      FleetOptions.lasting(60_000).leavingOut(Set.of(FleetOptions.Ingredient.LIARS));

  private final History history = History.empty();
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

  @Test
  void aJobsShareIsAnEqualPartOfTheOfferedCoresWhileItIsOpen() {
    // One core is offered from 15 s to 60 s, and the second job has it to itself from 45 s on.
    long first = job("BINARY", 1, 0, 45_000);
    long second = job("WIDE_ROUNDS", 2, 0, 72_500);
    ran(first, 10_000, 99_000);
    ran(first, 40_000, 15_000);
    ran(second, 50_000, 6000);
    ran(second, 70_000, 99_000);
    Report report = report();
    assertThat(report.number("poorest_job_over_share")).isEqualTo(6 / (15 + 15.0));
    assertThat(report.toMap())
        .containsEntry("job_over_share_by_shape", Map.of("BINARY", 1.0, "WIDE_ROUNDS", 0.2));
    assertThat(report.number("drain_s")).isEqualTo(12.5);
    assertThat(report.number("unfinished")).isZero();
  }

  @Test
  void aFleetWithAnUnfinishedJobHasNotDrained() {
    job("BINARY", 1, 0, 45_000);
    job("WIDE", 2, 0, 50_000);
    history.sightings().removeLast();
    assertThat(report().toMap()).containsEntry("drain_s", "never").containsEntry("unfinished", 1L);
  }

  private long job(String shape, long number, long savedMs, long endMs) {
    String name = shape + " #" + number;
    String id = new Hash(number, 0, 0, 0).hex();
    history.plans().add(new History.Plan(name, name, History.State.DONE, "", 1, 60_000, 0, 0));
    history.attempts().add(new History.Attempt(name, 0, savedMs, History.Reply.SAVED, id));
    history.sightings().add(new History.Sighting(id, endMs, endMs, History.State.DONE, ""));
    return number;
  }

  private void ran(long job, long atMs, long coreMs) {
    long us = Math.round(1000 * coreMs / setup.fleetScript().seats().getFirst().speed());
    tally.add(0, atMs, new Entry.Run(0, new Entry.Step(job, 0, 0, true), us, us, true));
  }

  private Report report() {
    Report report = new Report("fleet", 40, 1);
    tally.addTo(report, history, (fromMs, toMs) -> (double) (toMs - fromMs));
    return report;
  }
}
