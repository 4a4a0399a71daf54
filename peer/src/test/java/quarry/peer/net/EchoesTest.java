package quarry.peer.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.core.transport.Echoes;
import quarry.model.Malformed;
import quarry.wire.Fact;
import quarry.wire.Frame;

class EchoesTest {
  private final Random random = new Random(1);

  @Test
  void aBatchsSignatureTravelsOnce() {
    int whole = carry(ledger(10), false);
    assertThat(carry(ledger(10), true)).isLessThan(whole - 9 * 2 * 64);
  }

  @Test
  void aLedgerOfManyPacketsHasEachVoterOnceInAPacket() {
    Frame frame = ledger(500);
    assertThat(carry(frame, true)).isLessThan(frame.getSerializedSize() / 5);
  }

  @Test
  void noPacketIsShortenedBeforeTheHello() {
    Frame frame = ledger(500);
    assertThat(carry(frame, false)).isGreaterThan(frame.getSerializedSize());
  }

  @Test
  void anyBodyIsRestored() {
    int shortened = 0;
    for (int round = 0; round < 3000; round++) {
      byte[] body = repetitive(random.nextInt(Packets.MAX_BODY_BYTES + 1));
      ByteBuffer pieces = Echoes.shorten(body);
      if (pieces != null) {
        shortened++;
        assertThat(pieces.remaining()).isLessThan(body.length);
        assertThat(Echoes.restore(pieces, body.length)).isEqualTo(ByteBuffer.wrap(body));
      }
    }
    assertThat(shortened).isGreaterThan(2000);
  }

  @Test
  void changedPiecesGiveABodyOrARefusal() {
    byte[] body = ledger(2).toByteArray();
    int refused = 0;
    for (int round = 0; round < 20_000; round++) {
      ByteBuffer pieces = Objects.requireNonNull(Echoes.shorten(body));
      pieces.put(random.nextInt(pieces.limit()), (byte) random.nextInt());
      try {
        Echoes.restore(pieces.limit(pieces.limit() - random.nextInt(2)), Packets.MAX_BODY_BYTES);
      } catch (Malformed e) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  @Test
  void copiesCannotSwellAPacket() {
    ByteBuffer pieces = ByteBuffer.allocate(200).putShort((short) 1).put((byte) 0);
    for (int length = 1; length <= Packets.MAX_BODY_BYTES; length *= 2) {
      pieces.putShort((short) (0x8000 | length)).putShort((short) 0);
    }
    assertThatThrownBy(() -> Echoes.restore(pieces.flip(), Packets.MAX_BODY_BYTES))
        .hasMessageContaining("too long");
  }

  private byte[] repetitive(int length) {
    byte[] body = new byte[length];
    random.nextBytes(body);
    for (int at = 1; at < length; at += random.nextInt(1, 300)) {
      int count = Math.min(random.nextInt(200), length - at);
      System.arraycopy(body, random.nextInt(at), body, at, count);
    }
    return body;
  }

  /** Returns the bytes that it took. */
  private static int carry(Frame frame, boolean isGreeted) {
    Outbox outbox = new Outbox(new Outbox.Room(64 << 20));
    FrameDecoder receiver = new FrameDecoder(DirectRoom::new);
    receiver.allowLargeFrames(new Budget(64 << 20));
    if (isGreeted) {
      outbox.startShortening();
    }
    outbox.add(frame);
    List<Frame> arrived = new ArrayList<>();
    int bytes = 0;
    for (ByteBuf packet = outbox.nextPacket(); packet != null; packet = outbox.nextPacket()) {
      bytes += packet.readableBytes();
      int header = packet.readInt();
      assertThat(FrameDecoder.bodyBytes(header)).isEqualTo(packet.readableBytes());
      Frame whole = receiver.accept(header, packet.nioBuffer());
      if (whole != null) {
        arrived.add(whole);
      }
      packet.release();
    }
    assertThat(arrived).containsExactly(frame);
    return bytes;
  }

  /** The facts of one batch, each with the same two votes. */
  private static Frame ledger(int facts) {
    Fact voted = GlossaryTest.votes(1, 2).getKeepers().getProposal().getMotion().getOutcome();
    Frame.Builder frame = Frame.newBuilder();
    var ledger =
        frame
            .getMessageBuilder()
            .getWorkBuilder()
            .getHomeBuilder()
            .getDepositBuilder()
            .getChangesBuilder();
    IntStream.range(0, facts)
        .forEach(task -> {
          byte[] id = new byte[32];
          new Random(-task).nextBytes(id);
          ledger.addEntriesBuilder().setFact(voted.toBuilder().setTaskId(ByteString.copyFrom(id)));
        });
    return frame.build();
  }
}
