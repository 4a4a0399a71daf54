package quarry.python;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import quarry.model.Values;
import quarry.runtime.codec.TaskFailure;

/**
 * Version 2 of the format of Python's module {@code marshal}, for plain data. None is an empty
 * {@link Optional}, and a tuple is a list. A list of only floats or only 64-bit integers is read as
 * an array.
 */
final class Marshal {
  private static final int DIGIT_BITS = 15;

  /** What an object in a collection costs the heap. */
  private static final int BYTES_EACH = 32;

  private final ByteBuffer in;
  private long roomBytes = Values.MAX_JOIN_BYTES;

  private Marshal(ByteBuffer in) {
    this.in = in.order(ByteOrder.LITTLE_ENDIAN);
  }

  static TaskFailure malformed() {
    return TaskFailure.mistake("the job gave the runtime a malformed message");
  }

  /** Throws {@link TaskFailure}. */
  static Object read(ByteBuffer in) {
    try {
      return new Marshal(in).value(0);
    } catch (BufferUnderflowException e) {
      throw malformed();
    }
  }

  private Object value(int depth) {
    take(BYTES_EACH);
    if (depth > Values.MAX_NESTING) {
      throw TaskFailure.limit("a value is nested more than 400 deep");
    }
    return switch (in.get()) {
      case 'N' -> Optional.empty();
      case 'T' -> true;
      case 'F' -> false;
      case 'i' -> (long) in.getInt();
      case 'l' -> integer();
      case 'g' -> Double.longBitsToDouble(Double.doubleToLongBits(in.getDouble()));
      case 's' -> bytes();
      case 'u' -> new String(bytes(), UTF_8);
      case '(', '[' -> list(depth + 1);
      case '{' -> map(depth + 1);
      default -> throw malformed();
    };
  }

  private void take(long bytes) {
    roomBytes -= bytes;
    if (roomBytes < 0) {
      throw TaskFailure.limit("one task made more than 512 MiB of values and tasks");
    }
  }

  private int checked(long count) {
    if (count < 0 || count > in.remaining()) {
      throw malformed();
    }
    return (int) count;
  }

  private byte[] bytes() {
    int size = checked(in.getInt());
    take(size);
    byte[] bytes = new byte[size];
    in.get(bytes);
    return bytes;
  }

  private Object integer() {
    int signedDigits = in.getInt();
    int digits = checked(Math.abs((long) signedDigits));
    if (digits > Values.MAX_BYTES / 2) {
      throw TaskFailure.limit("an integer takes more than 256 MiB");
    }
    take(2L * digits);
    byte[] magnitude = new byte[2 * digits + 2];
    for (long bit = 0; bit < (long) digits * DIGIT_BITS; bit += DIGIT_BITS) {
      int shifted = (in.getShort() & ((1 << DIGIT_BITS) - 1)) << (bit % 8);
      for (int at = magnitude.length - 1 - (int) (bit / 8); shifted != 0; shifted >>= 8) {
        magnitude[at--] |= (byte) shifted;
      }
    }
    BigInteger number = new BigInteger(Integer.signum(signedDigits), magnitude);
    return number.bitLength() < Long.SIZE ? (Object) number.longValue() : number;
  }

  private Object list(int depth) {
    List<Object> list = new ArrayList<>();
    for (int left = checked(in.getInt()); left > 0; left--) {
      list.add(value(depth));
    }
    if (!list.isEmpty() && list.stream().allMatch(Double.class::isInstance)) {
      return list.stream().mapToDouble(it -> (Double) it).toArray();
    } else if (!list.isEmpty() && list.stream().allMatch(Long.class::isInstance)) {
      return list.stream().mapToLong(it -> (Long) it).toArray();
    }
    return list;
  }

  private Object map(int depth) {
    Map<String, Object> map = new LinkedHashMap<>();
    while (in.get() != '0') {
      in.position(in.position() - 1);
      if (!(value(depth) instanceof String key)) {
        throw malformed();
      }
      map.put(key, value(depth));
    }
    return map;
  }

  /** Takes optionals, booleans, integers, texts, bytes and lists. */
  static byte[] write(Object value) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    write(value, out);
    return out.toByteArray();
  }

  private static void write(Object value, ByteArrayOutputStream out) {
    switch (value) {
      case Optional<?> optional when optional.isPresent() -> write(optional.get(), out);
      case Optional<?> _ -> out.write('N');
      case Boolean truth -> out.write(truth ? 'T' : 'F');
      case Integer number -> head('i', number, out);
      case String text -> sized('u', text.getBytes(UTF_8), out);
      case byte[] bytes -> sized('s', bytes, out);
      case List<?> list -> {
        head('[', list.size(), out);
        list.forEach(it -> write(it, out));
      }
      default -> throw malformed();
    }
  }

  private static void sized(char tag, byte[] bytes, ByteArrayOutputStream out) {
    head(tag, bytes.length, out);
    out.writeBytes(bytes);
  }

  private static void head(char tag, int number, ByteArrayOutputStream out) {
    out.write(tag);
    for (int shift = 0; shift < Integer.SIZE; shift += 8) {
      out.write(number >> shift);
    }
  }
}
