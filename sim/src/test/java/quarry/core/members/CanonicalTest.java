package quarry.core.members;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.model.Canonical;
import quarry.model.CanonicalCheck;
import quarry.model.Hasher;
import quarry.wire.Charter;
import quarry.wire.CheckItem;
import quarry.wire.ClientReply;
import quarry.wire.Fact;
import quarry.wire.Graph;
import quarry.wire.JobRecord;
import quarry.wire.KeepersMessage;
import quarry.wire.MembersMessage;
import quarry.wire.Tuple;
import quarry.wire.Vertex;

class CanonicalTest {
  /** The elements 1 and 300, and one outcome with the value "a". */
  private static final String TUPLE = "0a030a0161" + "120301ac02";

  @ParameterizedTest
  @ValueSource(
      strings = {
        TUPLE,
        // Fields out of order, numbers that are not packed, and two packed runs.
        "120301ac02" + "0a030a0161",
        "0a030a0161" + "1001" + "10ac02",
        "120101" + "0a030a0161" + "1202ac02",
        // Padded varints: a tag, a length and a number.
        "8a0083000a0161" + "12058100ac8200",
        // A field that is set twice, and unknown fields at both levels.
        "0a060a01620a0161" + "120301ac02",
        "0a060a0161f80701" + "120301ac02" + "f80701"
      })
  void everyEncodingOfAMessageHasOneHash(String hex) throws Exception {
    Tuple tuple = Tuple.parseFrom(ByteString.fromHex(hex));
    assertThat(HexFormat.of().formatHex(Canonical.bytesOf(tuple).toByteArray())).isEqualTo(TUPLE);
    assertThat(CanonicalCheck.passes(Tuple.getDescriptor(), HexFormat.of().parseHex(hex)))
        .isEqualTo(hex.equals(TUPLE));
    assertThat(Hasher.of("test").add(tuple).hash())
        .isEqualTo(Hasher.of("test").add(ByteString.fromHex(TUPLE)).hash());
  }

  /**
   * Releases up to 0.5.0 hashed what protobuf 4.36 writes. If a later protobuf fails this, compare
   * with 4.36 instead: {@link Canonical} must not follow it.
   */
  @Test
  void itIsWhatEarlierReleasesHashed() {
    Random random = new Random(1);
    for (int i = 0; i < 2000; i++) {
      for (Message type :
          List.of(
              JobRecord.getDefaultInstance(),
              Charter.getDefaultInstance(),
              CheckItem.getDefaultInstance(),
              KeepersMessage.getDefaultInstance(),
              MembersMessage.getDefaultInstance())) {
        Message message = filled(type.toBuilder(), random, 6);
        assertThat(Canonical.bytesOf(message)).isEqualTo(message.toByteString());
        assertThat(Canonical.fromFields(message)).isEqualTo(message.toByteString());
        assertThat(CanonicalCheck.passes(type.getDescriptorForType(), message.toByteArray()))
            .isTrue();
      }
    }
  }

  @Test
  void theCheckPassesNoOtherEncoding() {
    Random random = new Random(2);
    int others = 0;
    for (int i = 0; i < 100_000; i++) {
      Message type = i % 2 == 0 ? CheckItem.getDefaultInstance() : Fact.getDefaultInstance();
      ByteString whole = filled(type.toBuilder(), random, 1 + random.nextInt(3)).toByteString();
      // Two encodings in a row are one too, of the merged message.
      byte[] bytes =
          (i % 5 == 0 ? whole.concat(filled(type.toBuilder(), random, 1).toByteString()) : whole)
              .toByteArray();
      if (bytes.length > 0) {
        bytes[random.nextInt(bytes.length)] = (byte) (random.nextInt(256) >> random.nextInt(9));
      }
      try {
        Message message = type.getParserForType().parseFrom(bytes);
        boolean isCanonical = Canonical.fromFields(message).equals(ByteString.copyFrom(bytes));
        assertThat(CanonicalCheck.passes(type.getDescriptorForType(), bytes))
            .as(() -> HexFormat.of().formatHex(bytes))
            .isEqualTo(isCanonical);
        others += isCanonical ? 0 : 1;
      } catch (InvalidProtocolBufferException noEncoding) {
        // The library writes none of these.
      }
    }
    assertThat(others).isGreaterThan(5000);
  }

  /** Reflection took a third of a peer's thread, which then lost its loans. */
  @Test
  void aLargeGraphIsHashedWithoutBoxingItsFields() {
    Graph.Builder builder = Graph.newBuilder();
    for (int i = 0; i < 50_000; i++) {
      builder.addVerticesBuilder().setKind(Vertex.Kind.ALL).addInputs(i).addInputs(i + 1);
    }
    Graph graph = builder.build();
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    ByteString first = Canonical.bytesOf(graph);
    long before = thread.getCurrentThreadAllocatedBytes();
    ByteString again = Canonical.bytesOf(graph);
    assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(2L * first.size());
    assertThat(again).isEqualTo(first);
  }

  @Test
  void aMapIsRefused() {
    assertThatThrownBy(() -> Canonical.bytesOf(ClientReply.newBuilder().getUsage()))
        .hasMessageContaining("has a map");
  }

  private static Message filled(Message.Builder builder, Random random, int depth) {
    for (FieldDescriptor field : builder.getDescriptorForType().getFields()) {
      for (int left = depth == 0 ? 0 : random.nextInt(3); left > 0; left--) {
        long number = random.nextLong() >> random.nextInt(64);
        Object value =
            switch (field.getJavaType()) {
              case INT -> (int) number;
              case LONG -> number;
              case FLOAT -> number * -0.5f;
              case DOUBLE -> number * -0.5;
              case BOOLEAN -> number < 0;
              case STRING -> "é\uD83D\uDE00\uD83D".repeat(random.nextInt(3));
              case BYTE_STRING -> ByteString.copyFrom(new byte[random.nextInt(3) * 100]);
              case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown((int) number % 4);
              case MESSAGE -> filled(builder.newBuilderForField(field), random, depth - 1);
            };
        if (field.isRepeated()) {
          builder.addRepeatedField(field, value);
        } else {
          builder.setField(field, value);
        }
      }
    }
    return builder.build();
  }
}
