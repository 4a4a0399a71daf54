package quarry.core.transport;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.wire.Credential;
import quarry.wire.MembersMessage;
import quarry.wire.Message;
import quarry.wire.Signature;
import quarry.wire.Submission;

/** Finds the credentials and submissions in an encoded message or frame, by the schema. */
public final class Repeats {
  /** Where one lies. */
  public record Span(int start, int length) {}

  /** The fields of one kind of message that lead to such a part, by number. Empty for the part. */
  @SuppressWarnings("ArrayRecordComponent") // It is read for each field of each frame.
  private record Way(@Nullable Way[] fields) {
    static Way of(Map<Integer, Way> byNumber) {
      @Nullable Way[] fields =
          new Way[byNumber.isEmpty() ? 0 : Collections.max(byNumber.keySet()) + 1];
      byNumber.forEach((number, way) -> fields[number] = way);
      return new Way(fields);
    }
  }

  private static final Set<Descriptor> REPEATED =
      Set.of(Credential.getDescriptor(), Submission.getDescriptor());

  /** Not through gossip, which names each member once and would push out the rest. */
  private static final Way MESSAGE =
      requireNonNull(
          wayInto(Message.getDescriptor(), new HashSet<>(Set.of(MembersMessage.getDescriptor()))));

  public static final Repeats IN_MESSAGES = new Repeats(MESSAGE);

  private final Way top;

  private Repeats(Way top) {
    this.top = top;
  }

  /**
   * For frames that have a message, or an envelope with a message and a signature, in these fields.
   */
  public static Repeats inFrames(int message, int envelope, int sealedMessage, int signature) {
    Way signer = requireNonNull(wayInto(Signature.getDescriptor(), new HashSet<>()));
    Way sealed = Way.of(Map.of(sealedMessage, MESSAGE, signature, signer));
    return new Repeats(Way.of(Map.of(message, MESSAGE, envelope, sealed)));
  }

  /** Whether the outermost field of this number can hold any. */
  public boolean canBeIn(int field) {
    return field < top.fields().length && top.fields()[field] != null;
  }

  /** In order. None if the bytes are malformed, as the message in another's envelope may be. */
  public List<Span> in(byte[] bytes, int start, int length) {
    List<Span> spans = new ArrayList<>();
    try {
      follow(top, CodedInputStream.newInstance(bytes, start, length), start, spans);
    } catch (IOException e) {
      spans.clear();
    }
    return spans;
  }

  private static void follow(Way way, CodedInputStream in, int start, List<Span> spans)
      throws IOException {
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      int number = WireFormat.getTagFieldNumber(tag);
      Way inner = number < way.fields().length ? way.fields()[number] : null;
      if (inner == null) {
        in.skipField(tag);
        continue;
      }
      int length = in.readRawVarint32();
      if (inner.fields().length == 0) {
        spans.add(new Span(start + in.getTotalBytesRead(), length));
        in.skipRawBytes(length);
      } else {
        int outerLimit = in.pushLimit(length);
        follow(inner, in, start, spans);
        in.popLimit(outerLimit);
      }
    }
  }

  private static @Nullable Way wayInto(Descriptor kind, Set<Descriptor> barred) {
    if (REPEATED.contains(kind)) {
      return Way.of(Map.of());
    }
    if (!barred.add(kind)) {
      return null;
    }
    Map<Integer, Way> fields = new HashMap<>();
    for (FieldDescriptor field : kind.getFields()) {
      if (field.getType() == FieldDescriptor.Type.MESSAGE) {
        fields.computeIfAbsent(field.getNumber(), _ -> wayInto(field.getMessageType(), barred));
      }
    }
    barred.remove(kind);
    return fields.isEmpty() ? null : Way.of(fields);
  }
}
