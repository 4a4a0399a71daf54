package quarry.peer.net;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.Eventually.eventually;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import quarry.core.kernel.PacedTicks;
import quarry.core.kernel.Repeater;
import quarry.peer.Metrics;

/** Periodic work outlives what it throws on a real peer. */
class RepeaterTest {
  private final Metrics metrics = new Metrics(_ -> {});

  @Test
  void aTaskThatThrowsIsLoggedAndRunsAgain() {
    AtomicInteger runs = new AtomicInteger();
    Runnable task =
        () -> {
          runs.incrementAndGet();
          throw new OutOfMemoryError("unable to create native thread");
        };
    try (Loop loop = new Loop(metrics)) {
      loop.execute(new Repeater(loop, () -> 1, () -> runs.get() < 3, task)::keepGoing);
      eventually("all three are logged", () -> metrics.counter("peer_bugs") == 3);
    }
  }

  @Test
  void aJobThatThrowsCostsTheOthersNoTick() {
    List<Integer> ticked = new ArrayList<>();
    new PacedTicks<Integer>(metrics)
        .beat(
            List.of(1, 0, 2),
            100,
            job -> {
              ticked.add(2 / job);
              return 1;
            });
    assertThat(ticked).containsExactly(2, 1);
    assertThat(metrics.counter("peer_bugs")).isOne();
  }
}
