package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.model.Piece;
import quarry.model.Rope;

/**
 * An encoding in memory. It is written and read as a {@link Frame}, and travels as a {@link Rope}.
 * It starts as one of the two, and becomes the other only if that is asked for.
 */
public final class Parcel {
  /** The bytes but for the elements of large arrays, which are kept beside them. */
  record Frame(ByteString bytes, List<Gap> gaps) {}

  /** Where in the frame an array's elements belong. */
  record Gap(int at, List<Piece> pieces) {}

  /** A large value within the frame. Each follows those that it holds. */
  record Span(int from, int to) {}

  /** The class of what was packed, if that happened here. */
  public final @Nullable Class<?> type;

  private final int size;
  private final List<Span> spans;
  private @Nullable Frame frame;
  private @Nullable Rope rope;

  Parcel(Frame frame, List<Span> spans, int size, @Nullable Class<?> type) {
    this.frame = frame;
    this.spans = spans;
    this.size = size;
    this.type = type;
  }

  private Parcel(Rope rope) {
    this.rope = rope;
    spans = List.of();
    size = rope.size();
    type = null;
  }

  public static Parcel of(Rope rope) {
    return new Parcel(rope);
  }

  public static Parcel of(ByteString bytes) {
    return new Parcel(Rope.of(bytes));
  }

  /** The size of the whole encoding. */
  public int size() {
    return size;
  }

  /** About what it takes in a graph, where its large parts are only named. */
  public int namedSize() {
    if (size <= Piece.LOOSE_BYTES) {
      return size;
    }
    long bytes = frame().bytes.size();
    for (Gap gap : frame().gaps) {
      bytes += gap.pieces.getFirst().isLiteral() ? gap.pieces.getFirst().size : 80;
    }
    return (int) Math.min(bytes, Piece.LOOSE_BYTES);
  }

  public Rope rope() {
    if (rope == null) {
      rope =
          spans.isEmpty() && frame().gaps.isEmpty()
              ? Rope.of(frame().bytes)
              : Splicing.of(frame(), spans);
    }
    return rope;
  }

  /** Reads the payloads that are no array's elements. */
  Frame frame() {
    if (frame == null) {
      List<ByteString> bytes = new ArrayList<>();
      List<Gap> gaps = new ArrayList<>();
      int at = 0;
      for (Piece piece : rope().pieces()) {
        if (piece.role != Piece.Role.ELEMENTS) {
          bytes.add(piece.bytes());
          at += piece.size;
          continue;
        }
        if (gaps.isEmpty() || gaps.getLast().at != at) {
          gaps.add(new Gap(at, new ArrayList<>()));
        }
        gaps.getLast().pieces.add(piece);
      }
      frame = new Frame(ByteString.copyFrom(bytes), gaps);
    }
    return frame;
  }
}
