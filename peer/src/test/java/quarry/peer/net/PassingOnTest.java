package quarry.peer.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quarry.model.Malformed;
import quarry.wire.Frame;
import quarry.wire.Progress;

/** What a peer accepts can be parsed again, wherever it is put. */
class PassingOnTest {
  @Test
  void noMessageInAnyFrameKeepsUnknownFields() {
    List<List<FieldDescriptor>> places = new ArrayList<>();
    walk(Frame.getDescriptor(), List.of(), places, new HashSet<>());
    assertThat(places).hasSizeGreaterThan(300);
    for (List<FieldDescriptor> place : places) {
      Message clean = at(Frame.getDescriptor(), place, UnknownFieldSet.getDefaultInstance());
      for (UnknownFieldSet junk : List.of(groups(3), padding())) {
        Frame accepted =
            accept(new FrameDecoder(DirectRoom::new), at(Frame.getDescriptor(), place, junk));
        assertThat(accepted.toByteString()).as("%s", place).isEqualTo(clean.toByteString());
      }
    }
  }

  @Test
  void onlyProgressNestsInItselfAndAClientReadsAllThatAGatewayAccepts() {
    Set<Descriptor> nesting = new HashSet<>();
    walk(Frame.getDescriptor(), List.of(), new ArrayList<>(), nesting);
    assertThat(nesting).isSubsetOf(Progress.getDescriptor());
    Progress progress = Progress.getDefaultInstance();
    int accepted = 0;
    for (int depth = 0; depth < 60; depth++) {
      Progress.Builder deeper = Progress.newBuilder();
      deeper.addPartsBuilder().setProgress(progress);
      progress = deeper.build();
      Frame.Builder told = Frame.newBuilder();
      told.getMessageBuilder().getKeepersBuilder().getTellBuilder().setProgress(progress);
      try {
        accept(new FrameDecoder(DirectRoom::new), told.build());
      } catch (Malformed tooDeep) {
        break;
      }
      accepted++;
      Frame.Builder found = Frame.newBuilder();
      found
          .getAnswerBuilder()
          .getReplyBuilder()
          .getFoundBuilder()
          .getProgressBuilder()
          .addPartsBuilder()
          .setProgress(progress);
      assertThat(accept(FrameDecoder.forClient(), found.build())).isEqualTo(found.build());
    }
    assertThat(accepted).isBetween(8, 20);
  }

  private static Frame accept(FrameDecoder decoder, Message frame) {
    return decoder.accept(frame.getSerializedSize(), ByteBuffer.wrap(frame.toByteArray()));
  }

  /**
   * Finds the path to each message that a frame can hold, and the kinds that can hold themselves.
   */
  private static void walk(
      Descriptor kind,
      List<FieldDescriptor> path,
      List<List<FieldDescriptor>> places,
      Set<Descriptor> nesting) {
    if (path.stream().anyMatch(field -> field.getContainingType().equals(kind))) {
      nesting.add(kind);
      return;
    }
    places.add(path);
    for (FieldDescriptor field : kind.getFields()) {
      if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE && !field.isMapField()) {
        List<FieldDescriptor> longer = new ArrayList<>(path);
        longer.add(field);
        walk(field.getMessageType(), longer, places, nesting);
      }
    }
  }

  private static Message at(Descriptor kind, List<FieldDescriptor> path, UnknownFieldSet junk) {
    DynamicMessage.Builder message = DynamicMessage.newBuilder(kind);
    if (path.isEmpty()) {
      return message.setUnknownFields(junk).build();
    }
    FieldDescriptor field = path.getFirst();
    Message inner = at(field.getMessageType(), path.subList(1, path.size()), junk);
    return message.setField(field, field.isRepeated() ? List.of(inner) : inner).build();
  }

  private static UnknownFieldSet groups(int depth) {
    return depth == 0
        ? UnknownFieldSet.getDefaultInstance()
        : unknown(UnknownFieldSet.Field.newBuilder().addGroup(groups(depth - 1)));
  }

  private static UnknownFieldSet padding() {
    return unknown(
        UnknownFieldSet.Field.newBuilder().addLengthDelimited(ByteString.copyFrom(new byte[1000])));
  }

  private static UnknownFieldSet unknown(UnknownFieldSet.Field.Builder field) {
    return UnknownFieldSet.newBuilder().addField(999, field.build()).build();
  }
}
