package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/** Tiny jobs that could run are not left to wait behind a backlog. */
class PassedOverRootsTest {
  private static final JobSpec TINY = JobSpec.of(Shape.BINARY, 2, 1);
  private static final JobSpec LONG = JobSpec.of(Shape.BINARY, 4096, 500);

  private final Grid grid = new Grid(1, Fleet.uniform(8)).start();

  @Test
  void idlePeersFindJobsBesideOneResearchersThatFitNowhere() {
    assertThat(tinyJobsEndBesideUnfitOnes(1, 200)).isTrue();
  }

  @Test
  void andBesideThoseOfManyResearchers() {
    assertThat(tinyJobsEndBesideUnfitOnes(200, 1)).isTrue();
  }

  @Test
  void tinyJobsPassTheirResearchersFewLongOnes() {
    assertThat(tinyJobsEndBehind(30)).isTrue();
  }

  @Test
  void andTheirManyLongOnes() {
    assertThat(tinyJobsEndBehind(90)).isTrue();
  }

  private boolean tinyJobsEndBesideUnfitOnes(int researchers, int each) {
    setSlots(0);
    for (int i = 0; i < researchers; i++) {
      submit(grid.newResearcher(i % 8).needing(1 << 20), each, TINY, 15);
    }
    List<Order> tiny = submit(grid.newResearcher(0), 40, TINY, 15);
    grid.world().runFor(10_000);
    setSlots(1);
    return endWithin(tiny, 4_000);
  }

  private boolean tinyJobsEndBehind(int longJobs) {
    Researcher researcher = grid.newResearcher(0);
    submit(researcher, longJobs, LONG, 500);
    grid.world().runFor(15_000);
    return endWithin(submit(researcher, 6, TINY, 1), 30_000);
  }

  private boolean endWithin(List<Order> orders, long ms) {
    return grid.world().runUntil(() -> orders.stream().allMatch(Order::isClosed), ms);
  }

  private List<Order> submit(Researcher researcher, int count, JobSpec spec, long gapMs) {
    List<Order> orders =
        IntStream.range(0, count)
            .mapToObj(_ -> {
              Order order = researcher.submit(spec.withSalt(grid.orders().size()), 1);
              grid.world().runFor(gapMs);
              return order;
            })
            .toList();
    if (!grid.world().runUntil(() -> orders.stream().allMatch(Order::isSaved), 10_000)) {
      throw new IllegalStateException("a job was not saved");
    }
    return orders;
  }

  private void setSlots(int slots) {
    grid.hosts().forEach(host -> host.peer().work().setSlots(slots));
  }
}
