package quarry.wasm.binary;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;

/** Reads the format's numbers, names and vectors from a range of bytes. */
public final class Cursor {
  private final byte[] bytes;
  private final int end;
  private int at;

  Cursor(byte[] bytes, int at, int end) {
    this.bytes = bytes;
    this.at = at;
    this.end = end;
  }

  public Cursor copy() {
    return new Cursor(bytes, at, end);
  }

  public int remaining() {
    return end - at;
  }

  public int peek() {
    BadModule.unless(at < end, "it is cut short");
    return bytes[at] & 0xFF;
  }

  public int u8() {
    int value = peek();
    at++;
    return value;
  }

  /** So many bytes, as a little-endian number. */
  long fixed(int size) {
    long value = 0;
    for (int i = 0; i < size; i++) {
      value |= (long) u8() << (8 * i);
    }
    return value;
  }

  public long u32() {
    return leb128(32, false);
  }

  /** That of a load or a store. It is negative if it needs all 64 bits. */
  public long offset(Type address) {
    return leb128(address == Type.I64 ? 64 : 32, false);
  }

  public long signed(int bits) {
    return leb128(bits, true);
  }

  private long leb128(int bits, boolean signed) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int next = u8();
      boolean isLast = next < 0x80;
      long part = signed && isLast ? (next << 25) >> 25 : next & 0x7F;
      if (bits - shift <= 7) {
        long unused = part >> (bits - shift - (signed ? 1 : 0));
        BadModule.unless(isLast && (unused == 0 || unused == -1), "a number is too long");
      }
      value |= part << shift;
      if (isLast) {
        return value;
      }
    }
  }

  /** The bits of a constant, with those of 32 bits sign-extended. */
  public long constant(Type type) {
    return switch (type) {
      case I32 -> signed(32);
      case I64 -> signed(64);
      case F32 -> (int) fixed(4);
      case F64 -> fixed(8);
    };
  }

  /** The number of one of so many things. */
  public int index(int count, String thing) {
    long index = u32();
    if (index >= count) {
      throw new BadModule("there is no " + thing + " " + index);
    }
    return (int) index;
  }

  public <T> T oneOf(List<T> all, String thing) {
    return all.get(index(all.size(), thing));
  }

  public int count(int most, String things) {
    long count = u32();
    if (count > most) {
      throw BadModule.unsupported(String.format(Locale.ROOT, "more than %,d %s", most, things));
    }
    return (int) count;
  }

  public <T> List<T> vector(int most, String things, Supplier<T> element) {
    List<T> elements = new ArrayList<>();
    for (int left = count(most, things); left > 0; left--) {
      elements.add(element.get());
    }
    return elements;
  }

  /** Skips a size and so many bytes, and gives those. */
  Cursor sized() {
    long size = u32();
    BadModule.unless(size <= remaining(), "it is cut short");
    at += (int) size;
    return new Cursor(bytes, at - (int) size, at);
  }

  ByteString rest() {
    return UnsafeByteOperations.unsafeWrap(bytes, at, remaining());
  }

  String name() {
    ByteString text = sized().rest();
    BadModule.unless(text.isValidUtf8(), "a name is not UTF-8");
    return text.toStringUtf8();
  }

  public Type type() {
    return switch (u8()) {
      case 0x7F -> Type.I32;
      case 0x7E -> Type.I64;
      case 0x7D -> Type.F32;
      case 0x7C -> Type.F64;
      case 0x7B -> throw BadModule.unsupported("SIMD");
      case 0x70, 0x6F -> throw BadModule.unsupported("reference types");
      default -> throw new BadModule("a value's type is unknown");
    };
  }
}
