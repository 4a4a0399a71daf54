package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.sim.world.Machine;

/** Waiting for keepers that are gone is no carrying, so it earns an upload no more time. */
class SplitUploadTest {
  @ParameterizedTest
  @CsvSource({"1, 3", "1, 9", "4, 3", "4, 9"})
  void theGridMaySplitAtAnyMoment(int gateways, int mebibytes) {
    long carryingMs = answerMs(new Bench(1, 12).start(), gateways, mebibytes);
    for (int seed = 0; seed < 24; seed++) {
      Bench bench = new Bench(seed, 12).start();
      bench.world.after(100L * seed, () -> split(bench));
      // A command needs the first of the ten seconds to start.
      assertThat(answerMs(bench, gateways, mebibytes))
          .as("seed %d", seed)
          .isLessThan(9_000 + carryingMs);
    }
  }

  private static void split(Bench bench) {
    List<Machine> far = bench.stations.stream().skip(6).map(it -> it.machine).toList();
    bench.world.network().filter((from, to, _) -> far.contains(from) == far.contains(to));
  }

  private static long answerMs(Bench bench, int gateways, int mebibytes) {
    byte[] input = new byte[mebibytes << 20];
    new SplittableRandom(1).nextBytes(input);
    long beganMs = bench.world.nowMs();
    Bench.Attempt attempt =
        bench.begin(
            bench.laptop.client(bench.stations.subList(0, gateways)),
            bench.draft().setInputTree(bench.inputs(ByteString.copyFrom(input))));
    assertThat(bench.world.runUntil(() -> attempt.reply != null, 60_000)).isTrue();
    return bench.world.nowMs() - beganMs;
  }
}
