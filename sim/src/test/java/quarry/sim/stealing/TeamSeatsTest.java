package quarry.sim.stealing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/** How many cores a game's team has. All times are simulated. */
class TeamSeatsTest {
  private Grid grid;
  private TeamEngine team;

  @ParameterizedTest
  @CsvSource({"64, 4, 3000", "16, 16, 3000", "256, 1, 8000"})
  void idleCoresSoonFillTheSeats(int peers, int slots, int withinMs) {
    start(peers, slots);
    submitGame();
    grid.world().runFor(withinMs);
    assertThat(handsDuring(4)).isGreaterThan(240);
    finish();
  }

  /** With cores to spare, each loan is handed over as soon as it is due. */
  @Test
  void theHandsStayAndServeEachNewCaptain() {
    start(40, 8);
    submitGame();
    grid.world().runFor(3_000);
    int captains = team.captains;
    for (int i = 0; i < 10; i++) {
      assertThat(handsDuring(4)).isGreaterThan(200);
    }
    assertThat(team.captains).isGreaterThan(captains + 2);
    assertThat(team.heirs).isEqualTo(team.captains - 1);
    finish();
  }

  /** Its own seat, which it has adopted, must not take turns with it. */
  @Test
  void aHandThatSucceedsALostCaptainLeadsAllTheTime() {
    start(16, 1);
    submitGame();
    grid.world().runFor(6_000);
    grid.hosts().stream()
        .filter(host -> host.machine().id().bytes().equals(team.captain))
        .forEach(host -> host.destroy(false));
    grid.world().runFor(4_000);
    long steps = team.captainsSteps;
    assertThat(handsDuring(20)).isGreaterThan(13);
    assertThat(team.captainsSteps - steps).isGreaterThanOrEqualTo(19);
    finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anotherResearcherKeepsTheirShare(boolean isGameFirst) {
    start(16, 4);
    JobSpec other = JobSpec.of(Shape.BINARY, 1 << 16, 100);
    grid.newResearcher(0).submit(isGameFirst ? TeamEngine.GAME : other, 1);
    grid.world().runFor(10_000);
    grid.newResearcher(1).submit(isGameFirst ? other : TeamEngine.GAME, 1);
    grid.world().runFor(15_000);
    double hands = handsDuring(30);
    assertThat(hands).isBetween(16.0, 36.0);
  }

  private void start(int peers, int slots) {
    grid = new Grid(1, new Fleet(peers, 4, slots, slots, 1)).start();
    team = new TeamEngine(grid.engine());
    grid.world().setEngine(team);
  }

  private void submitGame() {
    grid.newResearcher(0).submit(TeamEngine.GAME, 1);
  }

  /** The mean number of cores that serve the captain, over the time of so many steps. */
  private double handsDuring(int steps) {
    long before = team.handsSteps;
    grid.world().runFor(steps * TeamEngine.STEP_MS);
    return (double) (team.handsSteps - before) / steps;
  }

  private void finish() {
    team.isOver = true;
    assertThat(grid.finish(3_000)).isTrue();
    grid.world().runFor(2_000);
    assertThat(grid.hosts()).allMatch(host -> host.machine().runningSteps() == 0);
  }
}
