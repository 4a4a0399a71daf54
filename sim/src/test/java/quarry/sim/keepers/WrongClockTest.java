package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.client.Submitted;
import quarry.core.keepers.record.Chain;
import quarry.model.Hash;

/** A name means the job that was submitted last, whatever the submitters' clocks said. */
class WrongClockTest {
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();

  private final Bench bench = new Bench(1, 8).start();

  @ParameterizedTest
  @ValueSource(ints = {2, -2, 40 * 24, -40 * 24})
  void aWrongClockNeitherKeepsANameNorLosesIt(int hours) {
    save();
    bench.laptop.machine.shiftWallClock(hours * HOUR_MS);
    assertThat(save().id()).isEqualTo(meant());
    bench.laptop.machine.shiftWallClock(-hours * HOUR_MS);
    assertThat(save().id()).isEqualTo(meant());
  }

  @Test
  void halfOfTheKeepersCannotChangeARightDate() {
    bench.stations.subList(0, 4).forEach(it -> it.machine.shiftWallClock(2 * HOUR_MS));
    long nowMs = bench.laptop.machine.env().clock().wallMs();
    assertThat(save().job().body().getCreatedMs()).isEqualTo(nowMs);
  }

  @ParameterizedTest(name = "{1} of {0}")
  @CsvSource({"2, 2", "3, 2"})
  void norCanKeepersWhoTieWithTheSubmitter(int members, int wrong) {
    Bench small = new Bench(1, members).start();
    small.stations.subList(0, wrong).forEach(it -> it.machine.shiftWallClock(2 * HOUR_MS));
    long nowMs = small.laptop.machine.env().clock().wallMs();
    assertThat(small.save().job().body().getCreatedMs()).isEqualTo(nowMs);
  }

  @Test
  void aClockThatDriftsThroughTheToleranceKeepsItsOwnJobsInOrder() {
    for (int aheadMs = 0; aheadMs < 70_000; aheadMs += 1_000) {
      assertThat(save().id()).as("%d ms ahead", aheadMs).isEqualTo(meant());
      bench.laptop.machine.shiftWallClock(1_000);
      bench.world.runFor(1_000);
    }
  }

  @Test
  void aJobThatWasJustSignedIsNotCalledTooOld() {
    bench.laptop.machine.shiftWallClock(40 * 24 * HOUR_MS);
    Station gateway = bench.stations.getFirst();
    Bench.Attempt attempt = bench.begin(bench.laptop.client(List.of(gateway)), bench.draft());
    gateway.gatewayLie =
        (_, reply) ->
            reply.hasReceipts()
                ? reply.toBuilder()
                    .setReceipts(reply.getReceipts().toBuilder().clearReceipts())
                    .build()
                : reply;
    assertThat(bench.world.runUntil(() -> attempt.reply != null, 10_000)).isTrue();
    assertThat(attempt.reply).isInstanceOf(Submitted.Unknown.class);
  }

  private Chain save() {
    return bench.save(bench.draft().setName("run"));
  }

  private Hash meant() {
    return Bench.got(bench.await(done -> bench.client().resolve("run", done), 10_000));
  }
}
