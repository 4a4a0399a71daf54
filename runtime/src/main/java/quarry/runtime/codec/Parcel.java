package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An encoding in memory. The elements of its large arrays are kept beside it until it travels. */
public final class Parcel {
  /** Where in the frame an array's elements belong. */
  record Gap(int at, Bulk bulk) {}

  final ByteString frame;
  final List<Gap> gaps;

  /** The class of what was packed, if that happened here. */
  final @Nullable Class<?> type;

  private final int size;

  Parcel(ByteString frame, List<Gap> gaps, int size, @Nullable Class<?> type) {
    this.frame = frame;
    this.gaps = gaps;
    this.size = size;
    this.type = type;
  }

  public static Parcel of(ByteString bytes) {
    return new Parcel(bytes, List.of(), bytes.size(), null);
  }

  /** The size of {@link #bytes}. */
  public int size() {
    return size;
  }

  /** The whole encoding. Parcels that hold one array share its bytes. */
  public ByteString bytes() {
    if (gaps.isEmpty()) {
      return frame;
    }
    List<ByteString> pieces = new ArrayList<>();
    int from = 0;
    for (Gap gap : gaps) {
      pieces.add(frame.substring(from, gap.at));
      pieces.add(gap.bulk.bytes());
      from = gap.at;
    }
    pieces.add(frame.substring(from));
    return ByteString.copyFrom(pieces);
  }
}
