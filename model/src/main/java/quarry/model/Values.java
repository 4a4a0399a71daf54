package quarry.model;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The corner of the canonical encoding that joins need. A value is a tag byte and what the tag
 * calls for; it refers to nothing outside itself, so values can be put in a list without being
 * read. The runtime defines most tags from {@link #FIRST_RUNTIME_TAG} on.
 */
public final class Values {
  public static final byte FALSE_TAG = 1;
  public static final byte TRUE_TAG = 2;
  public static final byte EMPTY_OPTIONAL_TAG = 3;

  /** Followed by a four-byte big-endian count and that many values. */
  public static final byte LIST_TAG = 4;

  public static final byte FIRST_RUNTIME_TAG = 5;

  /** In place of {@link #LIST_TAG}, if the job's {@linkplain TopJoins top join} made the list. */
  public static final byte TOP_LIST_TAG = 48;

  /** Precedes that list once it is encoded anew as one value, and is followed by its count. */
  public static final byte SETTLED_TOP_LIST_TAG = 49;

  /** The most that one value or one task may take when encoded: 256 MiB and its framing. */
  public static final int MAX_BYTES = 257 << 20;

  /** The same for the values of one join together: 512 MiB. */
  public static final int MAX_JOIN_BYTES = 520 << 20;

  /** How many lists, records and the like may lie around a part of a value. */
  public static final int MAX_NESTING = 400;

  /** A job's own value is written out as a tree. Its repeated parts may add so much to it. */
  public static final int MAX_REPEATED_BYTES = 256 << 20;

  /** A level takes a byte, and doubling a value takes eleven. */
  private static final int TINY_BYTES = 200;

  public static final ByteString FALSE = ByteString.copyFrom(new byte[] {FALSE_TAG});
  public static final ByteString TRUE = ByteString.copyFrom(new byte[] {TRUE_TAG});
  public static final ByteString EMPTY_OPTIONAL =
      ByteString.copyFrom(new byte[] {EMPTY_OPTIONAL_TAG});

  private static final int LIST_HEADER_BYTES = 1 + Integer.BYTES;

  private Values() {}

  /** Whether a value of that size is within every limit, whatever it holds. */
  public static boolean isTiny(long bytes) {
    return bytes <= TINY_BYTES;
  }

  /** For values that name no payloads. */
  public static ByteString list(List<ByteString> elements) {
    return listOf(elements.stream().map(Rope::of).toList()).wire();
  }

  /** For lists that name no payloads. */
  public static ByteString concat(List<ByteString> lists) {
    return concatOf(lists.stream().map(Rope::of).toList()).wire();
  }

  public static Rope listOf(List<Rope> elements) {
    Rope.Builder list = new Rope.Builder().add(header(LIST_TAG, elements.size()));
    elements.forEach(list::add);
    return list.build();
  }

  public static boolean isList(Rope value) {
    return hasHeader(value, LIST_TAG) || hasHeader(value, TOP_LIST_TAG);
  }

  static boolean hasHeader(Rope value, byte tag) {
    return value.head().size() >= LIST_HEADER_BYTES && value.head().byteAt(0) == tag;
  }

  /** The elements of a list, in a row. */
  public static Rope elementsOf(Rope list) {
    return list.from(LIST_HEADER_BYTES);
  }

  public static int countOf(Rope list) {
    return list.head().substring(1, LIST_HEADER_BYTES).asReadOnlyByteBuffer().getInt();
  }

  public static Rope concatOf(List<Rope> lists) {
    int count = 0;
    for (Rope list : lists) {
      count += countOf(list);
    }
    Rope.Builder whole = new Rope.Builder().add(header(LIST_TAG, count));
    lists.forEach(list -> whole.add(list.from(LIST_HEADER_BYTES)));
    return whole.build();
  }

  /** Whether it is a list that {@link #packed} would change. */
  public static boolean isLooseList(Rope value) {
    return isList(value) && Packing.isLoose(value.from(LIST_HEADER_BYTES));
  }

  /** A list with its elements {@linkplain Packing packed}. It can still be joined to others. */
  public static Rope packed(Rope value) {
    if (!isLooseList(value)) {
      return value;
    }
    Rope elements = Packing.of(value.from(LIST_HEADER_BYTES));
    return new Rope.Builder().add(value.slice(0, LIST_HEADER_BYTES)).add(elements).build();
  }

  static ByteString header(byte tag, int count) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(LIST_HEADER_BYTES).put(tag).putInt(count).array());
  }
}
