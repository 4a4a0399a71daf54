package quarry.sim.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.wire.GridUsage;

class UsageSurveyTest {
  private static GridUsage survey(int peers, int steady) {
    Grid grid = new Grid(1, Fleet.uniform(peers));
    grid.hosts().forEach(it -> it.machine().setSteady(it.machine().index() < steady));
    grid.start().world().runFor(20_000);
    for (Host host : grid.hosts()) {
      boolean isSteady = host.machine().index() < steady;
      host.peer()
          .usage()
          .reportFrom(() -> Map.of("ada", 1_000_000L, "bo", isSteady ? 50_000_000L : 0));
    }
    List<GridUsage> answers = new ArrayList<>();
    grid.hosts().getFirst().peer().usage().take(answers::add);
    assertThat(grid.world().runUntil(() -> !answers.isEmpty(), 5000)).isTrue();
    return answers.getFirst();
  }

  @Test
  void aSmallGridIsAddedUpExactly() {
    GridUsage usage = survey(10, 8);
    assertThat(usage.getCpuSByResearcherMap()).isEqualTo(Map.of("ada", 10.0, "bo", 400.0));
    assertThat(usage.getCpuSByCampusMap().values().stream().mapToDouble(it -> it).sum())
        .isEqualTo(410.0);
  }

  @Test
  void aLargeGridIsEstimatedFromABoundedSample() {
    GridUsage usage = survey(700, 280);
    assertThat(usage.getPeersReporting()).isBetween(257, 384);
    assertThat(usage.getCpuSByResearcherOrThrow("ada")).isBetween(560.0, 840.0);
    assertThat(usage.getCpuSByResearcherOrThrow("bo")).isBetween(13_000.0, 15_000.0);
  }
}
