package quarry.peer.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.model.Malformed;
import quarry.wire.Credential;
import quarry.wire.Fact;
import quarry.wire.Frame;
import quarry.wire.Message;
import quarry.wire.Vote;

class GlossaryTest {
  private final Glossary sender = new Glossary();
  private final FrameDecoder receiver = new FrameDecoder(DirectRoom::new);
  private final Random random = new Random(1);

  @BeforeEach
  void greet() {
    receiver.allowLargeFrames(new Budget(0));
  }

  @Test
  void aCredentialTravelsOnce() {
    Frame frame = frame(1, 2, 1);
    int credentialBytes = credential(1).getSerializedSize();
    assertThat(carry(frame)).isLessThan(frame.getSerializedSize() - credentialBytes + 20);
    assertThat(carry(frame)).isLessThan(frame.getSerializedSize() - 3 * credentialBytes + 20);
  }

  @Test
  void framesArriveWholeWhileOldEntriesAreDropped() {
    for (int round = 0; round < 3000; round++) {
      carry(frame(random.ints(random.nextInt(40), 0, 400).toArray()));
    }
  }

  @Test
  void changedBytesGiveAFrameOrARefusal() {
    int refused = 0;
    for (int round = 0; round < 20_000; round++) {
      ByteBuffer packet = new Glossary().abridge(new Packets(frame(1, 2, 1)).next());
      packet.put(random.nextInt(Packets.HEADER_BYTES, packet.limit()), (byte) random.nextInt());
      try {
        receiver.accept(packet.getInt(), packet);
      } catch (Malformed e) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  @Test
  void namesCannotSwellASmallFrame() {
    carry(frame(1));
    ByteBuffer names = ByteBuffer.allocate(200);
    while (names.hasRemaining()) {
      names.putShort((short) 0x8000);
    }
    assertThatThrownBy(() -> receiver.accept(Packets.ABRIDGED << 24 | 200, names.flip()))
        .hasMessageContaining("too long");
  }

  /** Returns the bytes that it took. */
  private int carry(Frame frame) {
    ByteBuffer packet = sender.abridge(new Packets(frame).next());
    int header = packet.getInt();
    assertThat(FrameDecoder.bodyBytes(header)).isEqualTo(packet.remaining());
    assertThat(receiver.accept(header, packet)).isEqualTo(frame);
    return FrameDecoder.bodyBytes(header);
  }

  private static Frame frame(int... voters) {
    return Frame.newBuilder().setMessage(votes(voters)).build();
  }

  /** A fact with a vote from each, of the usual sizes. */
  static Message votes(int... voters) {
    Message.Builder message = Message.newBuilder();
    Fact.Builder fact =
        message.getKeepersBuilder().getProposalBuilder().getMotionBuilder().getOutcomeBuilder();
    for (int voter : voters) {
      Vote.Builder vote =
          fact.addVotesBuilder().setPath(bytes(voter, 64)).setBasis(bytes(voter, 32));
      vote.getSignatureBuilder().setSigner(credential(voter)).setBytes(bytes(voter, 64));
    }
    return message.build();
  }

  private static Credential credential(int voter) {
    Credential.Builder credential =
        Credential.newBuilder().setMachineKey(bytes(voter, 32)).setOwnerSignature(bytes(voter, 64));
    credential.getMemberBuilder().setRootSignature(bytes(voter, 64));
    credential
        .getMemberBuilder()
        .getBodyBuilder()
        .setOwnerKey(bytes(voter, 32))
        .setName("owner " + voter);
    return credential.build();
  }

  private static ByteString bytes(int seed, int count) {
    byte[] bytes = new byte[count];
    new Random(seed).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
