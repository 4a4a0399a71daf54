package quarry.wasm.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Array;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.model.Values;
import quarry.runtime.codec.TaskFailure;

/**
 * The values and steps of one run, which its code knows by numbers from 1. They are the objects
 * that a Java job would have, so they travel and print as those do. None changes once it is made.
 */
final class Handles {
  static final int BYTES_EACH = 32;

  private final TaskRun run;
  private final List<Object> objects = new ArrayList<>();

  /** What the constructors made. Each task's memory has their numbers, so its own come after. */
  private final List<Object> constants;

  private final IdentityHashMap<short[], byte[]> narrowed = new IdentityHashMap<>();
  private long heldBytes;

  Handles(TaskRun run, List<Object> constants) {
    this.run = run;
    this.constants = constants;
  }

  List<Object> made() {
    return List.copyOf(objects);
  }

  long heldBytes() {
    return heldBytes;
  }

  /** Pays for so much of the host's memory. */
  void reserve(long bytes) {
    heldBytes += Math.max(0, bytes);
    if (heldBytes > Values.MAX_JOIN_BYTES) {
      throw TaskFailure.limit("one task made more than 512 MiB of values and tasks");
    }
    run.spend((int) Math.max(0, bytes / 2));
  }

  int add(@Nullable Object object) {
    reserve(BYTES_EACH);
    objects.add(object == null ? Optional.empty() : object);
    return constants.size() + objects.size();
  }

  Object get(int handle) {
    if (handle < 1 || handle > constants.size() + objects.size()) {
      throw TaskFailure.mistake("a value or a step was not made by this task");
    }
    return handle <= constants.size()
        ? constants.get(handle - 1)
        : objects.get(handle - 1 - constants.size());
  }

  Object value(int handle) {
    Object value = get(handle);
    if (TaskRun.isStep(value)) {
      throw TaskFailure.mistake("a step was given in place of a value");
    }
    return value;
  }

  /** A value has one NaN, whether or not it travels. */
  private static double canonical(double number) {
    return Double.isNaN(number) ? Double.NaN : number;
  }

  int real(long bits) {
    return add(canonical(Double.longBitsToDouble(bits)));
  }

  int unsigned(long bits) {
    return add(bits >= 0 ? (Object) bits : new BigInteger(Long.toUnsignedString(bits)));
  }

  /** Java's bytes are signed, so an array with one over 127 is held as shorts. */
  int bytes(int address, int count) {
    ByteBuffer source = take(address, count);
    byte[] array = new byte[count];
    source.get(array);
    if (IntStream.range(0, count).allMatch(i -> array[i] >= 0)) {
      return add(array);
    }
    reserve(count);
    return add(widen(array));
  }

  static short[] widen(byte[] array) {
    short[] wide = new short[array.length];
    for (int i = 0; i < wide.length; i++) {
      wide[i] = (short) Byte.toUnsignedInt(array[i]);
    }
    return wide;
  }

  /** Nobody prints a state's bytes, so they travel as bytes. */
  Object state(int handle) {
    Object state = value(handle);
    if (state instanceof short[] wide) {
      return narrowed.computeIfAbsent(wide, this::narrow);
    }
    return state;
  }

  private byte[] narrow(short[] wide) {
    reserve(wide.length);
    ByteBuffer bytes = ByteBuffer.allocate(wide.length);
    putBytes(wide, bytes);
    return bytes.array();
  }

  private static void putBytes(short[] wide, ByteBuffer target) {
    for (short element : wide) {
      target.put((byte) element);
    }
  }

  int ints(int address, int count) {
    ByteBuffer source = take(address, 8L * count);
    long[] array = new long[count];
    source.asLongBuffer().get(array);
    return add(array);
  }

  int reals(int address, int count) {
    ByteBuffer source = take(address, 8L * count);
    double[] array = new double[count];
    for (int i = 0; i < count; i++) {
      array[i] = canonical(source.getDouble());
    }
    return add(array);
  }

  /** From so many handles. */
  int list(int address, int count) {
    ByteBuffer source = take(address, run.wordBytes() * count);
    List<Object> list = new ArrayList<>(count);
    while (source.hasRemaining()) {
      run.spend(BYTES_EACH);
      list.add(value(run.getWord(source)));
    }
    return add(list);
  }

  /** From so many pairs of handles, each a text and a value. */
  int object(int address, int count) {
    ByteBuffer source = take(address, 2 * run.wordBytes() * count);
    Map<String, Object> fields = new LinkedHashMap<>();
    while (source.hasRemaining()) {
      String name = as(String.class, run.getWord(source), "a text");
      reserve(4L * BYTES_EACH + name.length());
      if (fields.put(name, value(run.getWord(source))) != null) {
        throw TaskFailure.mistake("an object has two fields named " + name);
      }
    }
    return add(fields);
  }

  private ByteBuffer take(int address, long bytes) {
    ByteBuffer source = run.range(address, bytes);
    reserve(bytes);
    return source;
  }

  long asInt(int handle) {
    return switch (value(handle)) {
      case Long number -> number;
      case Integer number -> number;
      case Short number -> number;
      case BigInteger number ->
          throw TaskFailure.mistake(number + " does not fit a signed integer");
      case Byte number -> Byte.toUnsignedLong(number);
      case Object other -> throw mistaken(other, "an integer");
    };
  }

  long asUnsigned(int handle) {
    if (value(handle) instanceof BigInteger number) {
      return number.longValue();
    } else if (asInt(handle) < 0) {
      throw TaskFailure.mistake(asInt(handle) + " does not fit an unsigned integer");
    }
    return asInt(handle);
  }

  double asReal(int handle) {
    return as(Number.class, handle, "a real").doubleValue();
  }

  /** What {@link #copy} would give: 1 for bytes or text, 2 for integers, 3 for reals, or else 0. */
  int contentsKind(int handle) {
    return switch (value(handle)) {
      case byte[] _, short[] _, String _ -> 1;
      case long[] _ -> 2;
      case double[] _ -> 3;
      default -> 0;
    };
  }

  int length(int handle) {
    Object value = value(handle);
    return value.getClass().isArray()
        ? Array.getLength(value)
        : as(List.class, handle, "a list").size();
  }

  int at(int handle, int index) {
    if (index < 0 || index >= length(handle)) {
      throw TaskFailure.mistake("a list of " + length(handle) + " has no element " + index);
    }
    Object value = value(handle);
    return add(value instanceof List<?> list ? list.get(index) : Array.get(value, index));
  }

  /** Gives the size in bytes of a text or an array, and copies it if there is that much room. */
  int copy(int handle, int address, int room) {
    Object value = value(handle);
    if (value instanceof String text) {
      reserve(text.length());
      value = text.getBytes(UTF_8);
    }
    int size =
        switch (value) {
          case byte[] _, short[] _ -> Array.getLength(value);
          case long[] _, double[] _ -> 8 * Array.getLength(value);
          default -> throw mistaken(value, "a text or an array");
        };
    if (size > 0 && Integer.compareUnsigned(size, room) <= 0) {
      ByteBuffer target = run.range(address, size);
      switch (value) {
        case long[] array -> target.asLongBuffer().put(array);
        case double[] array -> target.asDoubleBuffer().put(array);
        case short[] array -> putBytes(array, target);
        default -> target.put((byte[]) value);
      }
    }
    return size;
  }

  <T> T as(Class<T> type, int handle, String wanted) {
    if (!type.isInstance(value(handle))) {
      throw mistaken(value(handle), wanted);
    }
    return type.cast(value(handle));
  }

  private static TaskFailure mistaken(Object value, String wanted) {
    String found =
        switch (value) {
          case Optional<?> _ -> "none";
          case Boolean _ -> "a bool";
          case Double _ -> "a real";
          case Number _ -> "an integer";
          case String _ -> "a text";
          case List<?> _ -> "a list";
          case Map<?, ?> _ -> "an object";
          default -> "an array";
        };
    return TaskFailure.mistake("a value was read as " + wanted + ", and is " + found);
  }
}
