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

/** What the unluckiest small jobs wait for. All times are simulated. */
final class SlowestJobsTest {
  private final Grid grid = new Grid(1, new Fleet(8, 1, 1, 1, 1)).start();
  private final Researcher researcher = grid.newResearcher(0);
  private int requests;

  @Test
  void aSmallJobDoesNotWaitUntilEachEarlierLargeOneHasHadAsMuch() {
    List<Order> large =
        IntStream.range(0, 60)
            .mapToObj(job -> {
              grid.world().runFor(40);
              return researcher.submit(JobSpec.of(Shape.BINARY, 20_000 + job, 50), 1);
            })
            .toList();
    Order small = finish(JobSpec.of(Shape.BINARY, 400, 3));

    assertThat(large.stream().mapToLong(it -> it.books().totals().firstUs()).sum() / large.size())
        .isLessThan(small.answer().cpuUs() * 2 / 3);
  }

  @Test
  void aTinyCheckThatGetsNoAnswerSoonGoesToAnotherChecker() {
    JobSpec tiny = JobSpec.of(Shape.BINARY, 8, 5);
    for (int job = 0; job < 100; job++) {
      finish(tiny.withSalt(job));
    }
    grid.world()
        .network()
        .filter((_, _, message) -> !message.getWork().getCheck().hasRequest() || requests++ > 0);

    assertThat(finish(tiny.withSalt(100)).tookMs()).isLessThan(700);
    assertThat(requests).isGreaterThan(1);
  }

  private Order finish(JobSpec spec) {
    Order order = researcher.submit(spec, 1);
    assertThat(grid.world().runUntil(order::isClosed, 60_000)).isTrue();
    return order;
  }
}
