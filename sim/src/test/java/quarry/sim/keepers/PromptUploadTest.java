package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.client.Submitted;
import quarry.sim.world.Machine;
import quarry.wire.Message;

/** A job with two segments of inputs is saved in ten seconds, whatever brief fault it meets. */
class PromptUploadTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theOffersAreLostForASecond(long seed) {
    assertSavedDespiteLoss(seed, 1_000, it -> it.getKeepers().getSegment().hasOffer());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theKeepersAnswersAreLostForASecond(long seed) {
    assertSavedDespiteLoss(seed, 1_000, it -> it.getKeepers().getSegment().hasAnswer());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theKeeperThatIsToPassASegmentOnIgnoresIt(long seed) {
    Bench bench = new Bench(seed, 13).start();
    List<Machine> offered = new ArrayList<>();
    bench
        .world
        .network()
        .filter((_, to, message) -> {
          if (!message.getKeepers().getSegment().hasOffer()) {
            return true;
          }
          offered.add(to);
          return !to.equals(offered.getFirst());
        });
    assertSaved(bench);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void theGridIsSplitForThreeSecondsAtTheFirstOffer(long seed) {
    Bench bench = new Bench(seed, 13).start();
    List<Machine> side = bench.stations.stream().limit(6).map(it -> it.machine).toList();
    Predicate<Message> isCut = window(bench, 3_000, it -> it.getKeepers().getSegment().hasOffer());
    bench
        .world
        .network()
        .filter((from, to, it) -> !isCut.test(it) || side.contains(from) == side.contains(to));
    assertSaved(bench);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void twoKeepersOfASegmentAreCutOffForGoodAsItIsOfferedToThem(long seed) {
    Bench bench = new Bench(seed, 13).start();
    List<Machine> gone = new ArrayList<>();
    bench
        .world
        .network()
        .filter((from, to, message) -> {
          var segment = message.getKeepers().getSegment();
          if (segment.hasOffer()
              && segment.getSegment() == 0
              && gone.size() < 2
              && !gone.contains(to)) {
            gone.add(to);
          }
          return !gone.contains(from) && !gone.contains(to);
        });
    // It takes a hand-over, so it gets all that is promised: ten seconds and the time to carry it.
    assertThat(saveMs(bench)).isLessThan(10_000 + saveMs(new Bench(seed, 13).start()));
  }

  private static void assertSavedDespiteLoss(long seed, long forMs, Predicate<Message> kind) {
    Bench bench = new Bench(seed, 13).start();
    Predicate<Message> isLost = window(bench, forMs, kind).and(kind);
    bench.world.network().filter((_, _, message) -> !isLost.test(message));
    assertSaved(bench);
  }

  /** Holds for so long from the first such message. */
  private static Predicate<Message> window(Bench bench, long forMs, Predicate<Message> first) {
    long[] endMs = {Long.MIN_VALUE};
    return message -> {
      if (endMs[0] == Long.MIN_VALUE && first.test(message)) {
        endMs[0] = bench.world.nowMs() + forMs;
      }
      return bench.world.nowMs() < endMs[0];
    };
  }

  private static void assertSaved(Bench bench) {
    assertThat(saveMs(bench)).isLessThan(9_000);
  }

  private static long saveMs(Bench bench) {
    byte[] input = new byte[9 << 20];
    new SplittableRandom(1).nextBytes(input);
    long beganMs = bench.world.nowMs();
    Bench.Attempt attempt =
        bench.begin(
            bench.client(), bench.draft().setInputTree(bench.inputs(ByteString.copyFrom(input))));
    bench.world.runUntil(() -> attempt.reply != null, 60_000);
    assertThat(attempt.reply).isInstanceOf(Submitted.Saved.class);
    return bench.world.nowMs() - beganMs;
  }
}
