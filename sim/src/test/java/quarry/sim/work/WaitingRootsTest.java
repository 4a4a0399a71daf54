package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/** Only a few of the roots that have no holder are looked at, and the others lose nothing by it. */
class WaitingRootsTest {
  private static final int BACKLOG = 200;

  private final Grid grid = new Grid(1, Fleet.uniform(8)).start();

  @Test
  void aKeeperOffersAFewAtATimeAndAllEnd() {
    setSlots(0);
    submit(grid.newResearcher(0), BACKLOG);
    grid.world().runFor(30_000);
    for (Host host : grid.hosts()) {
      assertThat(host.peer().work().workload().surplus()).hasSizeBetween(1, 32);
    }

    setSlots(1);
    assertThat(grid.finish(20_000)).isTrue();
  }

  @Test
  void aJobDoesNotWaitBehindThoseThatFitNowhere() {
    Researcher researcher = grid.newResearcher(0);
    setSlots(0);
    submit(researcher.needing(1 << 20), BACKLOG);
    Order small = submit(researcher.needing(0), 1);
    submit(researcher.needing(1 << 20), BACKLOG / 4);

    setSlots(1);
    assertThat(grid.world().runUntil(small::isClosed, 2_000)).isTrue();
  }

  @Test
  void longJobsDoNotAllBeginAndASmallOneStillPassesThem() {
    Researcher researcher = grid.newResearcher(0);
    setSlots(0);
    submit(researcher, BACKLOG, JobSpec.of(Shape.BINARY, 64, 500));
    setSlots(1);
    grid.world().runFor(60_000);
    assertThat(grid.orders().stream().filter(it -> it.books().totals().allUs() > 0).count())
        .isBetween(8L, BACKLOG / 2L);

    assertThat(grid.world().runUntil(submit(researcher, 1)::isClosed, 5_000)).isTrue();
  }

  private Order submit(Researcher researcher, int count) {
    return submit(researcher, count, JobSpec.of(Shape.BINARY, 2, 1));
  }

  private Order submit(Researcher researcher, int count, JobSpec spec) {
    for (int i = 0; i < count; i++) {
      researcher.submit(spec.withSalt(grid.orders().size()), 1);
      grid.world().runFor(15);
    }
    assertThat(grid.world().runUntil(() -> grid.orders().stream().allMatch(Order::isSaved), 10_000))
        .isTrue();
    return grid.orders().getLast();
  }

  private void setSlots(int slots) {
    grid.hosts().forEach(host -> host.peer().work().setSlots(slots));
  }
}
