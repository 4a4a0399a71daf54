package quarry.lab.script;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quarry.model.Hasher;

class ScriptTest {
  private static Script write(RealScenario scenario, int peers, long seed, long durationMs) {
    Recipe tree = Recipe.tree("binary", 64, 50);
    return scenario.write(
        new Setup(
            scenario.toString(), peers, 1, seed, 1, durationMs, false, tree, null, false, null));
  }

  /** Versions are compared on this workload. If this fails, undo the change to it. */
  @Test
  void theBaselineIsFrozen() {
    RealScenario baseline = RealScenario.CAMPUS_BASELINE;
    Script script = write(baseline, 16, 1, baseline.usualDuration().toMillis());
    String plot = List.of(script.orders(), script.faults(), script.conducts()).toString();
    assertThat(Hasher.of("script").add(plot.getBytes(UTF_8)).hash()).hasToString("b248b67e47");
  }

  @ParameterizedTest
  @EnumSource(
      names = {"FLEET", "FLEET_HEAVY"},
      mode = EnumSource.Mode.EXCLUDE)
  void everyMachineWritesTheSameScriptAtAnySize(RealScenario scenario) {
    for (int peers : List.of(8, 1000)) {
      for (long durationMs : List.of(1000L, 3_600_000L)) {
        Script script = write(scenario, peers, 7, durationMs);
        assertThat(script.orders()).isNotEmpty();
        assertThat(script).isEqualTo(write(scenario, peers, 7, durationMs));
      }
    }
  }

  @Test
  void campusHasEveryKindOfJobAndAsMuchWorkAsFits() {
    Script script = write(RealScenario.CAMPUS, 16, 3, 60_000);
    assertThat(script.orders().stream().map(order -> order.recipe().example()).distinct())
        .contains("Tree", "Queens", "Uts", "Integrate", "ConnectFour", "Factor", "SubsetSum");
    assertThat(script.orders().stream().mapToLong(order -> order.recipe().nominalMs()).sum())
        .isBetween(420_000L, 440_000L);
  }

  @Test
  void realHasEveryKindOfJobWithFreshArgumentsAndNoneGrowsWithTheFleet() {
    for (int peers : List.of(16, 256)) {
      List<Recipe> jobs = recipes(write(RealScenario.REAL, peers, 3, 60_000));
      assertThat(jobs.stream().map(Recipe::example).distinct()).hasSize(9);
      assertThat(jobs.stream().mapToLong(Recipe::nominalMs).sum() / peers)
          .isBetween(26_900L, 27_100L);
      assertThat(jobs)
          .allMatch(job -> job.nominalMs() <= 90_000)
          .doesNotContainAnyElementsOf(recipes(write(RealScenario.REAL, peers, 4, 60_000)));
    }
    Script deaths = write(RealScenario.REAL_DEATHS, 16, 3, 60_000);
    assertThat(deaths.orders()).isEqualTo(write(RealScenario.REAL_STEADY, 16, 3, 60_000).orders());
    assertThat(deaths.faults().stream().map(Fault::target).distinct()).hasSize(2);
  }

  private static List<Recipe> recipes(Script script) {
    return script.orders().stream().map(Script.Order::recipe).toList();
  }

  @Test
  void aBlocHasFOwnersAndItsControlOneMore() {
    assertThat(write(RealScenario.BLOC, 16, 1, 1000).conducts()).hasSize(1);
    assertThat(write(RealScenario.BLOC_TOO_LARGE, 16, 1, 1000).conducts()).hasSize(2);
  }

  @Test
  void noFaultLetsALiarOff() {
    Script script = write(RealScenario.CAMPUS, 100, 1, 3_600_000);
    assertThat(script.conducts().values()).anyMatch(conduct -> !conduct.isHonest());
    assertThat(script.faults()).allMatch(fault -> script.conductOf(fault.target()).isHonest());
  }
}
