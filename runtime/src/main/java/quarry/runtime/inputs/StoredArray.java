package quarry.runtime.inputs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static quarry.model.inputs.InputPacker.NPY_MAGIC;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.model.Malformed;
import quarry.model.inputs.ElementType;
import quarry.wire.InputFile;

/**
 * How an input holds an array. Its methods throw {@link Malformed} for one that is unsound.
 *
 * @param offset where its elements begin in the input
 * @param isByColumns whether the first index changes fastest, as in Fortran
 */
record StoredArray(ElementType type, List<Long> shape, long offset, boolean isByColumns) {

  /** The magic, two bytes of version, and two or four with the length of the header. */
  private static final int NPY_START_BYTES = 12;

  private static final int MAX_HEADER_BYTES = 10_000;
  private static final int MAX_AXES = 64;
  private static final String UNSOUND = "it is not a whole .npy file of one array of numbers";
  private static final Pattern DTYPE = Pattern.compile("['\"]descr['\"] *: *['\"]([^'\"]*)['\"]");
  private static final Pattern BY_COLUMNS =
      Pattern.compile("['\"]fortran_order['\"] *: *(True|False)");
  private static final Pattern SHAPE = Pattern.compile("['\"]shape['\"] *: *\\(([\\dL, ]*)\\)");

  /** Null unless it was submitted as an array or is a .npy file. {@code start} reads its start. */
  static @Nullable StoredArray of(InputFile file, IntFunction<byte[]> start) {
    StoredArray array =
        file.getDtype().isEmpty()
            ? inNpyFile(file.getSize(), start)
            : new StoredArray(ElementType.parse(file.getDtype()), file.getShapeList(), 0, false);
    Malformed.unless(
        array == null
            || (array.shape.size() <= MAX_AXES
                && array.type.fills(array.shape, file.getSize() - array.offset)),
        UNSOUND);
    return array;
  }

  /** Elements with nothing around them, as NumPy's tofile and C's fwrite give them. */
  static StoredArray bare(ElementType type, long size) {
    Malformed.unless(
        size % type.bytes() == 0,
        "its " + size + " bytes are no whole number of elements of " + type.bytes());
    return new StoredArray(type, List.of(size / type.bytes()), 0, false);
  }

  private static @Nullable StoredArray inNpyFile(long size, IntFunction<byte[]> start) {
    byte[] first = start.apply((int) Math.min(size, NPY_START_BYTES));
    if (!new String(first, ISO_8859_1).startsWith(NPY_MAGIC)) {
      return null;
    }
    Malformed.unless(first.length == NPY_START_BYTES, UNSOUND);
    ByteBuffer fields = ByteBuffer.wrap(first).order(ByteOrder.LITTLE_ENDIAN);
    fields.position(NPY_MAGIC.length());
    boolean isVersion1 = fields.getShort() == 1;
    long length = isVersion1 ? fields.getChar() : Integer.toUnsignedLong(fields.getInt());
    long offset = fields.position() + length;
    Malformed.unless(offset <= Math.min(size, MAX_HEADER_BYTES), UNSOUND);
    String header = new String(start.apply((int) offset), ISO_8859_1);
    List<String> lengths =
        Stream.of(field(SHAPE, header).split("[L, ]+", -1)).filter(it -> !it.isEmpty()).toList();
    Malformed.unless(lengths.stream().allMatch(it -> it.matches("\\d{1,18}")), UNSOUND);
    return new StoredArray(
        ElementType.parse(field(DTYPE, header)),
        lengths.stream().map(Long::valueOf).toList(),
        offset,
        field(BY_COLUMNS, header).equals("True"));
  }

  private static String field(Pattern pattern, String header) {
    Matcher found = pattern.matcher(header);
    Malformed.unless(found.find(), UNSOUND);
    return found.group(1);
  }

  long count() {
    return shape.stream().reduce(1L, (a, b) -> a * b);
  }

  /** Copies elements in the order of rows, from all the bytes of an input that is by columns. */
  byte[] gather(byte[] input, long from, int count) {
    long[] lengths = shape.stream().mapToLong(it -> it).filter(it -> it > 1).toArray();
    int size = type.bytes();
    byte[] elements = new byte[count * size];
    for (int i = 0; i < count; i++) {
      long rest = from + i;
      long place = 0;
      for (int axis = lengths.length - 1; axis >= 0; axis--) {
        place = place * lengths[axis] + rest % lengths[axis];
        rest /= lengths[axis];
      }
      System.arraycopy(input, (int) (offset + place * size), elements, i * size, size);
    }
    return elements;
  }
}
