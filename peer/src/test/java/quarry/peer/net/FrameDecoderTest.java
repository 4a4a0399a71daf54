package quarry.peer.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EmptySource;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.model.Malformed;
import quarry.wire.Frame;

class FrameDecoderTest {
  private static final int ROOM_BYTES = 40_000;

  private final Budget budget = new Budget(ROOM_BYTES);
  private final FrameDecoder decoder = new FrameDecoder(DirectRoom::new);

  // Jazzer's agent would stay in the JVM, and slow the tests that run after this one.
  @EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
  @MethodSource("seeds")
  @FuzzTest(maxDuration = "1m")
  void fuzz(byte[] bytes) {
    anyBytesGiveFramesOrARefusalAndLeakNoMemory(bytes);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  @EmptySource
  void anyBytesGiveFramesOrARefusalAndLeakNoMemory(byte[] bytes) {
    Budget room = new Budget(ROOM_BYTES);
    FrameDecoder fresh = new FrameDecoder(DirectRoom::new);
    fresh.allowLargeFrames(room);
    try {
      int decoded = feed(fresh, bytes).stream().mapToInt(Frame::getSerializedSize).sum();
      // An int32 that came as five bytes may be written as ten.
      assertThat(decoded).isLessThanOrEqualTo(2 * bytes.length);
    } catch (Malformed refused) {
      assertThat(refused.getMessage()).isNotBlank();
    }
    fresh.release();
    assertThat(room.usedBytes()).isZero();
  }

  static Stream<byte[]> seeds() {
    return IntStream.of(0, 100, 16_370, 16_380, 33_000, 50_000).mapToObj(n -> encode(frame(n)));
  }

  @Test
  void seededMutationsBreakNothing() {
    Random random = new Random(1);
    List<byte[]> seeds = seeds().toList();
    for (int round = 0; round < 20_000; round++) {
      byte[] bytes = seeds.get(round % seeds.size()).clone();
      for (int flips = random.nextInt(3); flips >= 0; flips--) {
        // Headers stand near the start of each stretch of 16 KB.
        int at = random.nextInt(4) * (16 << 10) + random.nextInt(24);
        bytes[at % bytes.length] = (byte) random.nextInt(random.nextBoolean() ? 4 : 256);
      }
      anyBytesGiveFramesOrARefusalAndLeakNoMemory(bytes);
    }
  }

  @Test
  void framesOfEverySizeNearAPacketsEdgeComeBackWhole() {
    decoder.allowLargeFrames(budget);
    IntStream.concat(IntStream.range(16_350, 16_400), IntStream.range(32_730, 32_780))
        .forEach(n -> assertThat(feed(decoder, encode(frame(n)))).containsExactly(frame(n)));
  }

  @Test
  void aFrameThatFindsNoRoomIsSkippedAndTheNextOneRead() {
    decoder.allowLargeFrames(budget);
    assertThat(feed(decoder, encode(frame(ROOM_BYTES + 1)))).isEmpty();
    assertThat(feed(decoder, encode(frame(20_000)))).containsExactly(frame(20_000));
  }

  @Test
  void soIsOneThatTheHeapHasNoRoomFor() {
    decoder.allowLargeFrames(budget);
    decoder.limitBy((_, bytes) -> bytes < 30_000);
    assertThat(feed(decoder, encode(frame(30_000)))).isEmpty();
    assertThat(feed(decoder, encode(frame(20_000)))).containsExactly(frame(20_000));
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void oversizeFramesAndStrangersLargeFramesAreRefusedAtTheirFirstBytes() {
    byte[] start = ByteBuffer.allocate(8).putInt(Packets.START << 24 | 4).putInt(65 << 20).array();
    assertThatThrownBy(() -> feed(decoder, start)).hasMessageContaining("before the hello");
    decoder.allowLargeFrames(budget);
    assertThatThrownBy(() -> feed(decoder, start)).hasMessageContaining("over 64 MB");
    assertThatThrownBy(() -> FrameDecoder.bodyBytes(1 << 20)).hasMessageContaining("too long");
  }

  private static Frame frame(int bytes) {
    return Frame.newBuilder()
        .setMessage(Node.message(ByteString.copyFrom(new byte[bytes])))
        .build();
  }

  private static byte[] encode(Frame frame) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    new Packets(frame)
        .forEachRemaining(packet -> bytes.writeBytes(ByteString.copyFrom(packet).toByteArray()));
    return bytes.toByteArray();
  }

  private static List<Frame> feed(FrameDecoder decoder, byte[] bytes) {
    List<Frame> frames = new ArrayList<>();
    ByteBuffer in = ByteBuffer.wrap(bytes);
    while (in.remaining() >= Packets.HEADER_BYTES) {
      int header = in.getInt();
      int length = FrameDecoder.bodyBytes(header);
      if (length > in.remaining()) {
        break;
      }
      Frame frame = decoder.accept(header, in.slice(in.position(), length));
      in.position(in.position() + length);
      if (frame != null) {
        frames.add(frame);
      }
    }
    return frames;
  }
}
