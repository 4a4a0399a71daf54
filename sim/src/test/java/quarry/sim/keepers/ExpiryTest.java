package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.core.keepers.record.Chain;
import quarry.sim.world.World;

/** Memberships that run out in the same second, and are not renewed. */
class ExpiryTest {
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();

  private Bench bench;
  private List<Station> expiring;

  @ParameterizedTest
  @CsvSource({"14, 6", "12, 5", "16, 8", "10, 4"})
  void savedJobsAndResultsOutliveThem(int members, int expire) {
    start(members, expire, HOUR_MS + 120_000);
    List<Chain> ended = Stream.generate(() -> bench.save()).limit(12).toList();
    ended.forEach(job -> bench.finish(job.id()));
    List<Chain> early = Stream.generate(() -> bench.save()).limit(12).toList();
    assertThat(early).anyMatch(job -> expiringIn(job) >= 4);
    bench.world.runFor(150_000);
    List<Chain> late = Stream.generate(() -> bench.save()).limit(12).toList();
    if (members - expire >= 8) {
      assertThat(late).allMatch(job -> expiringIn(job) == 0);
    }
    bench.world.runFor(60_000);
    // The rest of the hour would change nothing.
    expiring.forEach(it -> it.machine.powerOff());

    for (Chain job : ended) {
      assertThat(bench.up().stream().filter(it -> it.holds(job.id())).count())
          .isGreaterThanOrEqualTo(Math.min(8, members - expire));
    }
    for (Chain job : Stream.concat(early.stream(), late.stream()).toList()) {
      bench.finish(job.id());
      bench.assertAnswer(job.id());
    }
  }

  @Test
  void aGridThatExpiresAsAWholeHandsNothingOverAndGoesOnToTheEnd() {
    start(10, 10, 600_000);
    Chain job = bench.save();
    bench.world.runFor(300_000);

    assertThat(bench.count("keepers_handovers")).isZero();
    bench.finish(job.id());
    bench.assertAnswer(job.id());
    bench.save();
  }

  private void start(int members, int expire, long lifeMs) {
    bench = new Bench(1, members);
    expiring = bench.stations.subList(0, expire);
    for (Station station : expiring) {
      var member = station.machine.owner().certificate().getBody().toBuilder();
      member.setExpiresMs(World.START_WALL_MS + lifeMs);
      station.machine.renew(bench.world.cooperative().certify(member));
    }
    bench.stations.forEach(Station::boot);
    bench.world.runFor(10_000);
  }

  private long expiringIn(Chain job) {
    return bench.keepersOf(job).stream().filter(expiring::contains).count();
  }
}
