package quarry.core.stealing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.core.identity.OwnerId;
import quarry.core.kernel.Clock;
import quarry.model.Hasher;
import quarry.sim.search.Batch;

class SharesTest {
  private static final int RESEARCHERS = 7;

  /** A real clock goes on while a peer works, and a simulated one does not. */
  private static final class RunningClock implements Clock {
    long nowMs;

    @Override
    public long nowMs() {
      return nowMs++;
    }

    @Override
    public long wallMs() {
      return nowMs;
    }

    @Override
    public Timer after(long delayMs, Runnable action) {
      return () -> {};
    }
  }

  @Test
  void manyJobsAreSortedThoughTheCensusGoesStaleMeanwhile() {
    List<Demand> jobs =
        IntStream.range(0, 400)
            .mapToObj(i -> new Demand(Batch.job(researcher(i), i, 0), 0))
            .toList();
    NavigableMap<CoreUsage.Row, Long> cores = new TreeMap<>();
    for (int i = 0; i < RESEARCHERS; i++) {
      cores.put(new CoreUsage.Row(researcher(i).key().a(), 0), 10_000L * (i + 1));
    }
    for (int ageMs = 0; ageMs < 3_000; ageMs += 10) {
      var clock = new RunningClock();
      var shares = new Shares(clock, _ -> 1);
      shares.changed(jobs.subList(0, RESEARCHERS).reversed(), List.of());
      shares.heard(0, CoreUsage.table(cores).build());
      clock.nowMs += ageMs;
      assertThat(jobs.stream().sorted(shares.poorestFirst()).toList()).hasSameSizeAs(jobs);
    }
  }

  private static OwnerId researcher(int job) {
    return new OwnerId(Hasher.of("researcher").add(job % RESEARCHERS).hash());
  }
}
