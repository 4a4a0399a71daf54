package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.model.Hash;

/** No machine's date destroys a result, and results still expire. */
class WrongDatesTest {
  private static final long RETENTION_MS = Duration.ofHours(4).toMillis();
  private static final long ERROR_MS = Duration.ofDays(31).toMillis();

  private Bench bench = new Bench(1, 8);

  @ParameterizedTest(name = "with restarts: {0}")
  @ValueSource(booleans = {false, true})
  void datesThatLeapAheadTogetherLeaveAResultItsRetention(boolean restarts) {
    Hash job = resultOfAnHourAgo(0);
    shiftAll(ERROR_MS);
    for (int i = 0; restarts && i < 2; i++) {
      bench.stations.forEach(it -> it.machine.crash());
      bench.stations.forEach(it -> it.machine.restart());
      bench.world.runFor(10_000);
    }
    bench.world.runFor(RETENTION_MS / 2);
    assertThat(bench.stations).allMatch(it -> it.holds(job));
    bench.world.runFor(RETENTION_MS / 2);
    assertThat(bench.stations).noneMatch(it -> it.holds(job));
  }

  @Test
  void soDoDatesThatWereBehindWhenItEnded() {
    Hash job = resultOfAnHourAgo(-ERROR_MS);
    shiftAll(ERROR_MS);
    bench.world.runFor(RETENTION_MS / 2);
    assertThat(bench.stations).allMatch(it -> it.holds(job));
    bench.assertAnswer(job);
  }

  @Test
  void aCopyThatIsDroppedBecauseBothOfAMachinesClocksLeapIsReplaced() {
    bench = new Bench(1, 9);
    Hash job = resultOfAnHourAgo(0);
    Station wrong = bench.stations.stream().filter(it -> it.holds(job)).findFirst().orElseThrow();
    Station spare = bench.stations.stream().filter(it -> !it.holds(job)).findFirst().orElseThrow();
    wrong.machine.leapClock(ERROR_MS);
    wrong.machine.shiftWallClock(ERROR_MS);
    assertThat(bench.world.runUntil(() -> !wrong.holds(job), 10_000)).isTrue();
    bench.world.runFor(60_000);
    assertThat(spare.holds(job)).isTrue();
  }

  /** Every record is kept for its first hour. */
  private Hash resultOfAnHourAgo(long errorMs) {
    bench.world.cooperative().amend(charter -> charter.setRetentionMs(RETENTION_MS));
    bench.start();
    shiftAll(errorMs);
    Hash job = bench.save().id();
    bench.finish(job);
    bench.world.runFor(Duration.ofMinutes(61).toMillis());
    return job;
  }

  private void shiftAll(long byMs) {
    bench.stations.forEach(it -> it.machine.shiftWallClock(byMs));
  }
}
