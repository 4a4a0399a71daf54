package quarry.api;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * The read-only files that were submitted with the job ({@code --input}), by name. Any task may
 * read them. A machine fetches only what its tasks read, so give each task a file or a range. Names
 * are in Unicode's composed form (NFC), and any other spelling of their accents finds them too.
 */
public final class Inputs {
  /** Where the runtime puts the running job's inputs. Jobs do not use it. */
  public static final ScopedValue<Source> SOURCE = ScopedValue.newInstance();

  /** The runtime's side of this class. */
  public interface Source {
    List<String> names(String prefix);

    long size(String name);

    ByteBuffer bytes(String name);

    ByteBuffer bytes(String name, long offset, int length);

    long[] shape(String name);

    /** {@code type} is that of an array of primitives. */
    <T> T elements(String name, Class<T> type);

    <T> T elements(String name, Class<T> type, long from, int count);

    String text(String name);

    List<String> lines(String name, long from, long to);

    Object result(String name);
  }

  private Inputs() {}

  /** The names of all inputs, sorted. */
  public static List<String> names() {
    return names("");
  }

  /** The names that begin so, such as those in the folder {@code "reads/"}, sorted. */
  public static List<String> names(String prefix) {
    return SOURCE.get().names(prefix);
  }

  /** An input's size in bytes. The task fails if there is no such input. */
  public static long size(String name) {
    return SOURCE.get().size(name);
  }

  /**
   * A read-only view of a whole input, of at most 1 GiB. It has the byte order of the array if the
   * input is one, and is big-endian otherwise. For numbers, prefer {@link #doubles(String)}.
   */
  public static ByteBuffer bytes(String name) {
    return SOURCE.get().bytes(name);
  }

  /** A range of an input, read-only. The task fails unless the input has all of it. */
  public static ByteBuffer bytes(String name, long offset, int length) {
    return SOURCE.get().bytes(name, offset, length);
  }

  /** The lengths of an array's axes. The input is a NumPy array or a {@code .npy} file. */
  public static long[] shape(String name) {
    return SOURCE.get().shape(name);
  }

  /**
   * A copy of an array's elements, in the order of NumPy's {@code ravel()}. An array or a {@code
   * .npy} file may have any type of number, and the task fails at one that a {@code double} cannot
   * hold exactly. Any other file is read as NumPy's {@code tofile} writes doubles: little-endian.
   */
  public static double[] doubles(String name) {
    return SOURCE.get().elements(name, double[].class);
  }

  /** The same, for {@code count} elements from the index {@code from}. */
  public static double[] doubles(String name, long from, int count) {
    return SOURCE.get().elements(name, double[].class, from, count);
  }

  /** As {@link #doubles(String)}, for {@code float}s. */
  public static float[] floats(String name) {
    return SOURCE.get().elements(name, float[].class);
  }

  /** As {@link #doubles(String, long, int)}, for {@code float}s. */
  public static float[] floats(String name, long from, int count) {
    return SOURCE.get().elements(name, float[].class, from, count);
  }

  /** As {@link #doubles(String)}, for {@code long}s. */
  public static long[] longs(String name) {
    return SOURCE.get().elements(name, long[].class);
  }

  /** As {@link #doubles(String, long, int)}, for {@code long}s. */
  public static long[] longs(String name, long from, int count) {
    return SOURCE.get().elements(name, long[].class, from, count);
  }

  /** As {@link #doubles(String)}, for {@code int}s. */
  public static int[] ints(String name) {
    return SOURCE.get().elements(name, int[].class);
  }

  /** As {@link #doubles(String, long, int)}, for {@code int}s. */
  public static int[] ints(String name, long from, int count) {
    return SOURCE.get().elements(name, int[].class, from, count);
  }

  /** A copy of an input as UTF-8 text, without a byte order mark. Other text fails the task. */
  public static String text(String name) {
    return SOURCE.get().text(name);
  }

  /**
   * The lines of UTF-8 text whose first byte lies from {@code from} up to {@code to}, each whole.
   * So ranges that divide a file divide its lines, wherever they are cut.
   */
  public static List<String> lines(String name, long from, long to) {
    return SOURCE.get().lines(name, from, to);
  }

  /**
   * A copy of another job's value ({@code --input-result NAME=JOB}). This job needs records and
   * enums of the same names and components as those in it. A value with a lambda or an anonymous
   * class fails the task, since only its own job has that code.
   */
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // Only the caller knows it.
  public static <T> T result(String name) {
    return (T) SOURCE.get().result(name);
  }
}
