package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.core.client.Submitted;

/** The grid is well, but the client's own link stands still in mid-upload. Times are simulated. */
class StalledUploadTest {
  private final Bench bench = new Bench(1, 10).start();
  private int chunks;

  @ParameterizedTest
  @CsvSource({"1, 4, 9", "1, 4, 14", "3, 4, 12", "10, 4, 12", "3, 30, 9", "3, 30, 14"})
  void aStallIsWaitedOut(int gateways, int megabytes, int stallS) {
    Bench.Attempt attempt = begin(gateways, megabytes);
    stallAfter(1, stallS);
    assertThat(replyWithin(attempt, 60_000)).isInstanceOf(Submitted.Saved.class);
  }

  @ParameterizedTest
  @CsvSource({"1", "3"})
  void andSoIsASecondOne(int gateways) {
    Bench.Attempt attempt = begin(gateways, 30);
    stallAfter(3, 12);
    stallAfter(9, 12);
    assertThat(replyWithin(attempt, 60_000)).isInstanceOf(Submitted.Saved.class);
  }

  @Test
  void aLinkThatStaysStillGetsNoAnswerHoweverLargeTheJob() {
    Bench.Attempt attempt = begin(3, 30);
    stallAfter(1, 3_600);
    assertThat(replyWithin(attempt, 21_000)).isInstanceOf(Submitted.Unknown.class);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 1", "3, 20", "10, 28"})
  void theAnswerComesFifteenSecondsAfterACutAtTheLatest(int gateways, int sentMegabytes) {
    Bench.Attempt attempt = begin(gateways, 30);
    stallAfter(sentMegabytes, 3_600);
    assertThat(replyWithin(attempt, 15_100)).isInstanceOf(Submitted.Unknown.class);
  }

  private Bench.Attempt begin(int gateways, int megabytes) {
    List<Station> known = bench.stations.subList(0, gateways);
    for (Station gateway : known) {
      gateway.gatewayLie =
          (request, reply) -> {
            chunks += Bench.megabytesIn(request);
            return reply;
          };
    }
    byte[] input = new byte[megabytes * 1_000_000];
    new SplittableRandom(1).nextBytes(input);
    var draft = bench.draft().setInputTree(bench.inputs(ByteString.copyFrom(input)));
    return bench.begin(bench.laptop.client(known), draft);
  }

  private void stallAfter(int sent, int stallS) {
    assertThat(bench.world.runUntil(() -> chunks >= sent, 30_000)).isTrue();
    bench.laptop.stall(1_000L * stallS);
  }

  private Submitted replyWithin(Bench.Attempt attempt, long limitMs) {
    assertThat(bench.world.runUntil(() -> attempt.reply != null, limitMs)).isTrue();
    return attempt.reply;
  }
}
