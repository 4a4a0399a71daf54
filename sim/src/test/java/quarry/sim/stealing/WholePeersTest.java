package quarry.sim.stealing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quarry.core.kernel.Env;
import quarry.core.members.Members;
import quarry.core.stealing.Workload.Surplus;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.grid.SetUp;
import quarry.sim.history.Waits;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.Message;

/** The search for work beside real gossip, loans and checks. */
class WholePeersTest {
  private final Grid grid = new Grid(1, Fleet.uniform(80)).start();

  private void submit(int leaves, int leafMs) {
    grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, leaves, leafMs), 1);
  }

  @Test
  void noReadyTaskWaitsTwoSecondsBesideAnIdlePeer() {
    Waits waits = grid.measureWaits();
    submit(1_000, 300);
    assertThat(grid.finish(120_000)).isTrue();
    assertThat(waits.spread(grid.world().nowUs()).max()).isBetween(0.001, 2.0);
  }

  @Test
  void theMeasureOfWaitsSeesSpeculativeTasks() {
    grid.hosts().stream().skip(1).forEach(host -> host.peer().work().setSlots(0));
    grid.newResearcher(0).submit(JobSpec.of(Shape.SEARCH, 64, 5_000), 1);
    assertThat(grid.world().runUntil(() -> measuredAsReady() > forAnyCore(), 10_000)).isTrue();
  }

  @Test
  void itLeavesOutKeepersSecondRunsOfTheRoot() {
    grid.hosts().stream().skip(1).forEach(host -> host.peer().work().setSlots(0));
    submit(1, 300_000);
    grid.world().runFor(5_000);
    assertThat(grid.world().runUntil(() -> forAnyCore() > 0, 120_000)).isTrue();
    assertThat(measuredAsReady()).isZero();
  }

  private int measuredAsReady() {
    return grid.hosts().stream()
        .mapToInt(host -> Waits.View.of(host.peer().work().workload(), 0).ready())
        .sum();
  }

  private int forAnyCore() {
    return grid.hosts().stream()
        .flatMap(host -> host.peer().work().workload().surplus().stream())
        .mapToInt(Surplus::tasks)
        .sum();
  }

  @Test
  void aPeerThatJoinsGetsWorkWithinTwoSeconds() {
    submit(2_000, 20_000);
    grid.world().runFor(5_000);
    Host newcomer = grid.addHost(1);
    newcomer.start();
    assertThat(grid.world().runUntil(() -> newcomer.machine().runningSteps() > 0, 2_000)).isTrue();
  }

  /** While a job is repaired, nearly all its tasks have been begun before. */
  @Test
  void aPeerThatWakesTakesATaskThatOthersHaveBegunWhileItCatchesUpOnTheList() {
    Grid grid = new Grid(1, Fleet.uniform(8));
    grid.hosts().forEach(host -> host.machine().wrap(WholePeersTest::lendingBegunTasks));
    Host laptop = grid.start().hosts().getLast();
    laptop.peer().work().setSlots(0);
    grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 200, 60_000), 0);
    grid.world().runFor(5_000);
    grid.world()
        .network()
        .filter((_, to, it) -> !(to.equals(laptop.machine()) && it.getMembers().hasBeat()));
    // That is how a sleep shows, and the others have no time to take it for dead.
    laptop.machine().shiftWallClock(60_000);
    Members members = laptop.peer().membership().members();
    SetUp.require(grid.world().runUntil(() -> !members.settled(), 2_000), "it notices its sleep");
    laptop.peer().work().setSlots(1);
    assertThat(grid.world().runUntil(() -> laptop.machine().runningSteps() > 0, 2_000)).isTrue();
    assertThat(members.settled()).isFalse();
  }

  private static Env lendingBegunTasks(Env env) {
    return env.withNetwork((to, message) -> {
      Message.Builder sent = message.toBuilder();
      if (message.getWork().getLoan().hasLend()) {
        sent.getWorkBuilder().getLoanBuilder().getLendBuilder().setAgeMs(1);
      }
      env.network().send(to, sent.build());
    });
  }

  @Test
  void aPeerThatJoinsGetsWorkFromAnotherThatHasJustJoined() {
    grid.hosts().forEach(host -> host.peer().work().setSlots(0));
    submit(8, 20_000);
    grid.world().runFor(5_000);
    Host first = grid.addHost(1);
    first.start();
    assertThat(grid.world().runUntil(() -> first.machine().runningSteps() > 0, 2_000)).isTrue();
    Host second = grid.addHost(2);
    second.start();
    assertThat(grid.world().runUntil(() -> second.machine().runningSteps() > 0, 2_000)).isTrue();
  }

  /** It is past its head start for most of its life, and no step is long enough to pause. */
  @Test
  void aJobOfAMinutesWorkOvertakesItsResearchersLargeOne() {
    Grid grid = new Grid(1, Fleet.uniform(16)).start();
    Researcher researcher = grid.newResearcher(0);
    researcher.submit(JobSpec.of(Shape.BINARY, 100_000, 100), 1);
    grid.world().runFor(120_000);
    Order order = researcher.submit(JobSpec.of(Shape.BINARY, 400, 100).withSalt(1), 1);
    // Alone, its runs and checks take 5 s.
    assertThat(grid.world().runUntil(order::isClosed, 11_000)).isTrue();
  }
}
