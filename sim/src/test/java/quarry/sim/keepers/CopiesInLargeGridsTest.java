package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import quarry.model.PayloadHash;

class CopiesInLargeGridsTest {
  @Test
  void keepersCopySegmentsForLittleMoreThanARequestAndAnAnswerEach() {
    Bench bench = new Bench(1, 140).start();
    int[] messages = {0};
    int[] chunks = {0};
    bench
        .world
        .network()
        .filter((_, _, message) -> {
          messages[0] += message.hasPayloads() ? 1 : 0;
          int size = message.getPayloads().getAnswer().getData().size();
          chunks[0] += size == PayloadHash.CHUNK_BYTES ? 1 : 0;
          return true;
        });
    byte[] input = new byte[30 << 20];
    new SplittableRandom(1).nextBytes(input);
    bench.begin(
        bench.client(), bench.draft().setInputTree(bench.inputs(ByteString.copyFrom(input))));
    bench.world.runFor(60_000);

    assertThat(chunks[0]).isGreaterThanOrEqualTo(7 * 120);
    assertThat(messages[0]).isLessThan(chunks[0] * 5 / 2);
  }
}
