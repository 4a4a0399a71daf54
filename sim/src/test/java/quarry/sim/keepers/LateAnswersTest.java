package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.client.Submitted;
import quarry.wire.Message;

/** Time in which none of a job's bytes move is not time to carry them. The grid has no heirs. */
class LateAnswersTest {
  private final Bench bench = new Bench(1, 8);

  /** As keepers do that have just restarted. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void twoKeepersHaveTheInputsAndGiveNoReceipt(int mebibytes) {
    withholdReceipts(bench.stations.subList(6, 8));
    assertThat(msUntilNoAnswer(mebibytes)).isLessThan(9_000);
  }

  @Test
  @ExpectedToFail(
      value = "one keeper's word stops the clock",
      withExceptions = AssertionError.class)
  void oneOfThemLiesThatItIsCopying() {
    withholdReceipts(bench.stations.subList(6, 8));
    bench
        .stations
        .get(7)
        .machine
        .wrap(env ->
            env.withNetwork((to, message) -> {
              Message.Builder told = message.toBuilder();
              if (message.getKeepers().hasTell()) {
                told.getKeepersBuilder().getTellBuilder().clearHasFiles();
              }
              env.network().send(to, told.build());
            }));
    assertThat(msUntilNoAnswer(2)).isLessThan(9_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void noGatewayServesTheInputsToTheKeepers(int mebibytes) {
    bench
        .world
        .network()
        .filter((_, _, it) -> it.getPayloads().getAnswer().getData().size() < 1 << 16);
    assertThat(msUntilNoAnswer(mebibytes)).isLessThan(10_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void theFirstGatewayAlsoHangsInMidUpload(int mebibytes) {
    withholdReceipts(bench.stations.subList(6, 8));
    bench.stations.getFirst().gatewayLie =
        (request, reply) -> request.getSerializedSize() < 1 << 19 ? reply : null;
    assertThat(msUntilNoAnswer(mebibytes)).isLessThan(9_000);
  }

  private static void withholdReceipts(List<Station> keepers) {
    for (Station keeper : keepers) {
      keeper.machine.wrap(env ->
          env.withNetwork((to, message) -> {
            Message.Builder told = message.toBuilder();
            if (message.getKeepers().hasTell()) {
              told.getKeepersBuilder().getTellBuilder().clearReceipt().clearSaved();
            }
            // Else the others would sign that they have seen the job saved.
            if (!message.getKeepers().hasStand()) {
              env.network().send(to, told.build());
            }
          }));
    }
  }

  private long msUntilNoAnswer(int mebibytes) {
    bench.start();
    byte[] input = new byte[mebibytes << 20];
    new SplittableRandom(1).nextBytes(input);
    long beganMs = bench.world.nowMs();
    Bench.Attempt attempt =
        bench.begin(
            bench.laptop.client(bench.stations.subList(0, 4)),
            bench.draft().setInputTree(bench.inputs(ByteString.copyFrom(input))));
    assertThat(bench.world.runUntil(() -> attempt.reply != null, 60_000)).isTrue();
    assertThat(attempt.reply).isInstanceOf(Submitted.Unknown.class);
    return bench.world.nowMs() - beganMs;
  }
}
