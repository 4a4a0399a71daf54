package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.client.Answer;
import quarry.core.client.Client;
import quarry.core.client.JobStatus;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Machine;

/** A cancel frees the cores of those who missed it. All times are simulated. */
class CancelTest {
  private static final int PEERS = 8;
  private static final long SLEEP_MS = 5_000;
  private static final long SOON_MS = 7_000;
  private static final long SAMPLE_MS = 50;

  /**
   * Each peer has its turn, be it a keeper, the root's holder, a thief or a checker. Checks begin
   * after two minutes.
   */
  @ParameterizedTest
  @CsvSource({
    "LEAPS, true, 20000",
    "STANDS_STILL, false, 20000",
    "STANDS_STILL, false, 130000",
    "LEAPS, true, 130000"
  })
  void aPeerThatSleepsAcrossACancelSoonStops(
      Machine.SleepClock clock, boolean losesMessages, long cancelAtMs) {
    for (int index = 0; index < PEERS; index++) {
      Grid grid = cancelBehind(index, clock, losesMessages, cancelAtMs);
      grid.world().runFor(SLEEP_MS);
      grid.hosts().get(index).machine().resume();
      assertThat(grid.finish(10_000)).isTrue();
      grid.world().runFor(SOON_MS);
      assertAwakePeersRest(grid, index);
    }
  }

  /** Nobody tells those who borrowed from the sleeper, nor their checkers. */
  @ParameterizedTest
  @ValueSource(longs = {20_000, 130_000})
  void theOthersStopWhileItSleepsAndItLendsNothingForLongOnWaking(long cancelAtMs) {
    for (int index = 0; index < PEERS; index++) {
      Grid grid = cancelBehind(index, Machine.SleepClock.STANDS_STILL, true, cancelAtMs);
      assertThat(grid.finish(10_000)).isTrue();
      grid.world().runFor(SLEEP_MS + SOON_MS);
      assertAwakePeersRest(grid, index);
      Machine sleeper = grid.hosts().get(index).machine();
      sleeper.resume();
      long busyMs = 0;
      for (long ms = 0; ms < SOON_MS; ms += SAMPLE_MS) {
        grid.world().runFor(SAMPLE_MS);
        busyMs +=
            grid.hosts().stream()
                    .map(Host::machine)
                    .anyMatch(it -> !it.equals(sleeper) && it.busySteps() > 0)
                ? SAMPLE_MS
                : 0;
      }
      assertThat(busyMs).as("others' work after %s woke", sleeper).isLessThan(1000);
      assertAwakePeersRest(grid, index);
    }
  }

  /** Most keepers hear of the work only every few seconds, and any of them may answer. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void theEndKeepsTheWorkThatStatusHadShown(long seed) {
    Grid grid = new Grid(seed, Fleet.uniform(PEERS)).start();
    Researcher researcher = grid.newResearcher(0);
    Order order = researcher.submit(JobSpec.of(Shape.BINARY, 100_000, 20), 1);
    grid.world().runFor(3_000);
    long shownMicros = workMicros(grid, researcher.client(List.of()), order);
    assertThat(shownMicros).isPositive();
    order.cancel();
    assertThat(grid.finish(10_000)).isTrue();
    for (Host host : grid.hosts()) {
      assertThat(workMicros(grid, researcher.client(List.of(host)), order))
          .isGreaterThanOrEqualTo(shownMicros);
    }
  }

  private static long workMicros(Grid grid, Client client, Order order) {
    List<Answer<JobStatus>> answers = new ArrayList<>();
    client.status(order.id(), answers::add);
    grid.world().runUntil(() -> !answers.isEmpty(), 10_000);
    return ((Answer.Got<JobStatus>) answers.getFirst()).value().progress().getCpuMicros();
  }

  private static Grid cancelBehind(
      int index, Machine.SleepClock clock, boolean losesMessages, long cancelAtMs) {
    Grid grid = new Grid(1, Fleet.uniform(PEERS)).start();
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 64, 120_000), 1);
    grid.world().runFor(cancelAtMs);
    Machine sleeper = grid.hosts().get(index).machine();
    assertThat(sleeper.runningSteps()).isPositive();
    sleeper.pause(clock);
    grid.world().network().filter((_, to, _) -> !(losesMessages && to.isPaused()));
    order.cancel();
    return grid;
  }

  private static void assertAwakePeersRest(Grid grid, int sleeper) {
    assertThat(grid.hosts().stream().map(Host::machine).filter(Machine::isAwake))
        .as("when peer %d slept", sleeper)
        .allMatch(machine -> machine.busySteps() == 0);
  }
}
